package io.fenceline.drill.driver;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.Ticket;
import io.fenceline.checker.Recorder;
import io.fenceline.drill.pb.Job;
import io.fenceline.drill.pb.Tally;
import io.fenceline.drill.workload.Plan;
import io.fenceline.drill.workload.Population;
import io.fenceline.drill.workload.RevokeSchedule.Due;
import io.fenceline.drill.workload.Workload.Phase;
import io.fenceline.drill.workload.Workload.Pick;
import io.fenceline.drill.workload.Workloads;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The backlog is 100 jobs, 10 more come each second, and a fifth of the imports is 5 s late. */
class JobQueueTest {
  private static final int FALLBACK = 123_456;

  private final Plan plan = Workloads.faults("");
  private final Tickets tickets = new Tickets(new Population(plan.workload()), 20);
  private final List<Job> lent = new ArrayList<>();
  private Recorder recorder;
  private JobQueue queue;

  @BeforeEach
  void fill(@TempDir Path out) throws IOException {
    recorder = Recorder.open(out, "here", "test");
    queue = new JobQueue(plan, tickets, recorder, (_, jobs) -> lent.addAll(jobs.getJobsList()));
    queue.fill(0);
  }

  @AfterEach
  void close() throws IOException {
    recorder.close();
  }

  @Test
  void aJobIsForgottenOnlyWhenItIsDone() {
    lendUpTo(0, 2);
    assertThat(lent).hasSize(8);
    int done = lent.get(0).getId();
    queue.tally(0, Tally.newBuilder().addDone(done).addReturned(lent.get(1).getId()).build());
    assertThat(queue.depth()).isEqualTo(93);

    queue.gone(0);
    assertThat(queue.depth()).isEqualTo(99);
    assertThat(queue.left().stream()).hasSize(99).doesNotContain(done);
  }

  @Test
  void aHeldImportIsExposedAndArrivesLateWithItsOldTicket() {
    lendUpTo(0, 1_000);
    List<Integer> early = lent.stream().map(Job::getId).toList();
    int held = queue.heldGrants().get(0);
    assertThat(new Picker(queue).grantFor(due(Pick.EXPOSED))).isEqualTo(held);
    tickets.granted(held, new Ticket(1, 2, 3, 4), 4);

    queue.fill(4.9);
    lendUpTo(0, 1_000);
    assertThat(lent.stream().filter(job -> job.getId() < 100)).hasSameSizeAs(early);

    queue.fill(5);
    lendUpTo(0, 1_000);
    assertThat(lent.stream().filter(job -> job.getId() < 100))
        .hasSize(100)
        .allMatch(job -> job.getEpoch() == 0 && job.getTicketStamp() == 0);
  }

  @Test
  void queuedPicksSeeEachWaitingGrantOnce() {
    GrantBag bag = queue.waitingGrants();
    List<Integer> waiting = IntStream.range(0, bag.distinct()).map(bag::get).boxed().toList();
    lendUpTo(0, 1_000);

    assertThat(waiting)
        .doesNotHaveDuplicates()
        .containsAll(lent.stream().map(Job::getGrant).toList());
    assertThat(bag.distinct()).isEqualTo(queue.heldGrants().distinct());
  }

  @Test
  void aNewGrantIsUsedBeforeTheBacklog() {
    tickets.granted(10_000, new Ticket(1, 77, 3, 0), 0);
    queue.useAtOnce(10_000);
    queue.fill(0.5);
    lendUpTo(1, 1);

    assertThat(lent).hasSize(4).anyMatch(job -> job.getTicketGrant() == 77);
  }

  @Test
  void picksFollowTheRunAndFallBackOnTheSeed() {
    Picker picker = new Picker(queue);
    assertThat(picker.grantFor(due(Pick.REPEAT))).isEqualTo(FALLBACK);
    picker.accepted(5);
    assertThat(picker.grantFor(due(Pick.REPEAT))).isEqualTo(5);

    queue.tally(2, Tally.newBuilder().addFrozenGrants(8).addFrozenGrants(9).build());
    assertThat(picker.grantFor(due(Pick.EXPOSED))).isEqualTo(8);
    assertThat(picker.grantFor(due(Pick.EXPOSED))).isEqualTo(9);
  }

  private void lendUpTo(int host, int each) {
    queue.tally(host, Tally.newBuilder().addAllWindows(List.of(each, each, each, each)).build());
    queue.lend();
  }

  private static Due due(Pick pick) {
    return new Due(0, new Phase(0, 1, 1, pick, 0, 0, 0), FALLBACK, 0, false);
  }
}
