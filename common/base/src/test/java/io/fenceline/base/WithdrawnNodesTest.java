package io.fenceline.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WithdrawnNodesTest {
  private final WithdrawnNodes nodes = new WithdrawnNodes();

  private Stream<String> shunned() {
    return Stream.of("a", "b", "stolen").filter(nodes::isWithdrawn);
  }

  @Test
  void aStolenNodeCannotTurnItOnTheOthersEvenOnceTheyAreDown() {
    nodes.heard(0, "a", Set.of("stolen"));
    nodes.heard(1, "b", Set.of("stolen"));
    nodes.heard(2, "stolen", Set.of("a", "b"));
    assertThat(shunned()).containsExactly("stolen");
    nodes.disconnected(1);
    assertThat(shunned()).containsExactly("stolen");
    nodes.disconnected(0);
    assertThat(shunned()).containsExactly("stolen");
  }

  @Test
  void oneNodesWordDoesNotOutweighAnothers() {
    nodes.heard(0, "a", Set.of());
    nodes.heard(1, "b", Set.of());
    nodes.heard(2, "stolen", Set.of("a", "b"));
    nodes.heard(3, "stolen", Set.of("a", "b"));
    assertThat(shunned()).isEmpty();
  }

  @Test
  void oneNodeIsBelievedIfNoOtherCanSpeak() {
    nodes.heard(0, "a", Set.of());
    nodes.disconnected(0);
    nodes.heard(1, "b", Set.of("stolen"));
    nodes.heard(2, "stolen", Set.of());
    assertThat(shunned()).containsExactly("stolen");
  }
}
