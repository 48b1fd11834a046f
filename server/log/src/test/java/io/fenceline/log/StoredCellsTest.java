package io.fenceline.log;

import static io.fenceline.log.OneNode.granting;
import static io.fenceline.log.OneNode.revoking;
import static io.fenceline.log.OneNode.target;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.Ticket;
import io.fenceline.base.TicketTags;
import io.fenceline.log.ledger.Cells;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.ReadAhead;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.GrantState;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.OrderedRequest;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.Target;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A snapshot must give back every cell exactly: the next revoke counts on from it. */
class StoredCellsTest extends OnOneNode {
  private static final int GRANTS = 2 * Cells.PAGE_CELLS + 100;

  private long index = 100;

  @Test
  void everyCellSurvivesARestartAtAnyPointOfASweep() throws IOException {
    int[] expected = new int[GRANTS];
    SplittableRandom random = new SplittableRandom(1);
    try (WorkingState state = open("node")) {
      LogEntry founding = LogEntry.parseFrom(node.entries.getFirst().data().duplicate());
      state.ledger().apply(++index, founding, ReadAhead.NONE, false);
      for (int first = 0; first < GRANTS; first += Limits.BATCH_ITEMS) {
        IntStream numbers = IntStream.range(first, GRANTS).limit(Limits.BATCH_ITEMS);
        apply(state, granting(numbers.mapToObj(StoredCellsTest::numbered).toList()));
        revoke(state, expected, IntStream.range(first, GRANTS).limit(Limits.BATCH_ITEMS));
      }
      for (int round = 0; round < 12; round++) {
        for (int entry = random.nextInt(1, 8); entry > 0; entry--) {
          revoke(state, expected, random.ints(random.nextInt(1, 6_000), 0, GRANTS));
        }
        restart(state, "snapshot" + round);
        assertThat(cellsOf(state)).isEqualTo(expected);
      }
    }
  }

  /** Release 0.1.0 wrote these files. Its separate copy of the cells is one entry ahead. */
  @Test
  void aSnapshotOfTheFirstReleaseOpensWhole() throws IOException {
    try (WorkingState state = open("node")) {
      state.load(unzip("/snapshot-of-0.1.0.zip"));
      assertThat(cellsOf(state)).containsExactly(2, 0, 1);
      restart(state, "before-any-entry");
      assertThat(apply(state, revoking("k", LABS, target("p1", "", ""))).getRepeated()).isTrue();
      assertThat(ticket(state, LABS, 2)).isEqualTo(new Ticket(7, 0, 0, 2));
      assertThat(ticket(state, OTHER, 0)).isEqualTo(new Ticket(7, 1, 0, 0));
      assertThat(grant(state, NOTES, 1))
          .isEqualTo(
              GrantState.newBuilder()
                  .setEpoch(3)
                  .setRefusal(GrantState.Refusal.REFUSAL_OTHER_EPOCH)
                  .build());
      assertThat(state.history().compact(4).orElseThrow().target().app()).isEqualTo("coach");

      assertThat(apply(state, revoking("", LABS, OTHER)).getFirstPosition()).isEqualTo(5);
      restart(state, "upgraded");
      TicketTags tags = OneNode.tags(state.ledger());
      int jump = tags.untaggedBelow();
      assertThat(cellsOf(state)).containsExactly(jump + 3, jump + 1, 1);
      assertThat(ticket(state, LABS, 3)).isEqualTo(tags.issue(0, 0, jump + 3));
    }
  }

  private void revoke(WorkingState state, int[] expected, IntStream grants) {
    int[] numbers = grants.toArray();
    Arrays.stream(numbers).forEach(number -> expected[number]++);
    var targets = Arrays.stream(numbers).mapToObj(StoredCellsTest::numbered);
    apply(state, revoking("", targets.toArray(Target[]::new)));
  }

  private static Target numbered(int number) {
    return target("p" + number / 4, "diary", "s" + number % 4);
  }

  private GrantState grant(WorkingState state, Target target, int epoch) {
    return apply(state, granting(target, epoch)).getGrants(0);
  }

  private Ticket ticket(WorkingState state, Target target, int epoch) {
    return Ticket.parse(grant(state, target, epoch).getTicket());
  }

  private Answer apply(WorkingState state, Request request) {
    var entry = LogEntry.newBuilder().setVersion(Ledger.FORMAT_VERSION);
    entry.setRequest(OrderedRequest.newBuilder().setRequest(request));
    return state.ledger().apply(++index, entry.build(), state.readAhead(entry.build()), true);
  }

  private void restart(WorkingState state, String name) throws IOException {
    Path snapshot = Files.createDirectories(directory.resolve(name));
    state.save(snapshot).join();
    state.load(snapshot);
  }

  private static int[] cellsOf(WorkingState state) {
    int count = state.ledger().grantCount();
    return IntStream.range(0, Math.ceilDiv(count, Cells.PAGE_CELLS))
        .flatMap(page ->
            state.ledger().cells().part(page, count).getEpochsList().stream().mapToInt(n -> n))
        .toArray();
  }

  private WorkingState open(String name) throws IOException {
    return new WorkingState(directory.resolve(name), "n1", Throwable::printStackTrace);
  }
}
