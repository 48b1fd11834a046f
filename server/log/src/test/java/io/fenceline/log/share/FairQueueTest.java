package io.fenceline.log.share;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each item is its caller's name. */
class FairQueueTest {
  private static final Map<String, Integer> COSTS = Map.of("a", 1, "b", 1, "H", 4);

  private final FairQueue<String> queue = new FairQueue<>();

  @Test
  void callersGetEqualCostAndNotEqualNumbers() {
    add("H", 10);
    add("a", 20);

    assertThat(serve(11)).isEqualTo("HaaaaHaaaaH");
  }

  @Test
  void aNewcomerWaitsOutNoBacklogAndHasSavedNoCredit() {
    add("a", 100);
    serve(50);
    add("b", 10);

    assertThat(serve(6)).isEqualTo("bababa");
  }

  @Test
  void aCallerThatSendsOneAtATimeStillPaysForEach() {
    add("a", 100);
    add("H", 1);
    assertThat(serve(2)).isEqualTo("aH");
    add("H", 1);

    assertThat(serve(5)).isEqualTo("aaaHa");
  }

  @Test
  void staleItemsAreDroppedFromEveryLine() {
    add("a", 2);
    add("b", 1);
    add("H", 1);

    assertThat(queue.drop(item -> !item.equals("b"))).containsExactly("a", "a", "H");
    assertThat(serve(1)).isEqualTo("b");
    assertThat(queue.isEmpty()).isTrue();
  }

  private void add(String caller, int count) {
    IntStream.range(0, count).forEach(_ -> queue.add(caller, caller));
  }

  private String serve(int count) {
    return IntStream.range(0, count).mapToObj(_ -> serveNext()).collect(Collectors.joining());
  }

  private String serveNext() {
    String caller = requireNonNull(queue.peek(_ -> true));
    queue.serve(caller);
    queue.charge(caller, requireNonNull(COSTS.get(caller)));
    return caller;
  }
}
