package io.fenceline.drill.driver;

import io.fenceline.base.Ticket;
import io.fenceline.checker.IdSet;
import io.fenceline.checker.Line;
import io.fenceline.checker.Recorder;
import io.fenceline.drill.pb.Job;
import io.fenceline.drill.pb.Jobs;
import io.fenceline.drill.pb.Tally;
import io.fenceline.drill.workload.JobStream;
import io.fenceline.drill.workload.Plan;
import io.fenceline.drill.workload.Workload;
import io.fenceline.drill.workload.Workload.Kind;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The fleet's queues, one for each kind. A job is lent to a host, and forgotten only when that host
 * says that it is done. The stage's thread owns it.
 */
@SuppressWarnings({
  "BadInstanceof", // It names a value that may be null.
  "EnumOrdinal" // The link numbers kinds in their order.
})
final class JobQueue implements Parts.Borrowers {
  private static final int KINDS = Kind.values().length;
  private static final int MAX_FRESH_GRANTS = 10_000;

  /** How long a job that met a hold waits before it is tried again. */
  private static final double SET_ASIDE_S = 1;

  private record Held(double untilS, Job job) {}

  private static final class Borrower {
    final Int2ObjectHashMap<Job> loans = new Int2ObjectHashMap<>();
    final int[] lent = new int[KINDS];
    Tally last = Tally.getDefaultInstance();

    boolean wants(int kind) {
      return kind < last.getWindowsCount() && lent[kind] < last.getWindows(kind);
    }
  }

  private final Workload.Jobs spec;
  private final Tickets tickets;
  private final Recorder recorder;
  private final BiConsumer<Integer, Jobs> sender;
  private final JobStream stream;
  private final JobStream warmUpStream;
  private final List<Deque<Job>> queues =
      Stream.<Deque<Job>>generate(ArrayDeque::new).limit(KINDS).toList();
  private final List<Borrower> borrowers;
  private final Queue<Held> held = new ArrayDeque<>();
  private final Queue<Held> setAside = new ArrayDeque<>();
  private final Queue<Integer> freshGrants = new ArrayDeque<>();
  private final GrantBag waitingGrants;
  private final GrantBag heldGrants = new GrantBag(0);
  private double filledS;
  private int made;
  private int warmUpJobs;
  private int nextBorrower;

  JobQueue(Plan plan, Tickets tickets, Recorder recorder, BiConsumer<Integer, Jobs> sender) {
    this.spec = plan.workload().jobs();
    this.tickets = tickets;
    this.recorder = recorder;
    this.sender = sender;
    stream = new JobStream(plan, tickets.population());
    warmUpStream = new JobStream(plan, tickets.population());
    borrowers = Stream.generate(Borrower::new).limit(plan.workload().fleet().hosts()).toList();
    waitingGrants = new GrantBag(spec.backlog());
  }

  /** Makes the jobs that are due by now, the backlog first, and lets those in that waited. */
  void fill(double nowS) {
    filledS = nowS;
    while (setAside.peek() instanceof Held first && first.untilS() <= nowS) {
      takeBack(setAside.remove().job());
    }
    while (made < spec.backlog() + (long) (nowS * spec.perS())) {
      make(nowS);
    }
    while (held.peek() instanceof Held first && first.untilS() <= nowS) {
      held.remove();
      heldGrants.remove(first.job().getGrant());
      queues.get(first.job().getKind()).addFirst(first.job());
    }
  }

  /** The next new job is for this grant, and goes to the head of its queue. */
  void useAtOnce(int grant) {
    if (freshGrants.size() < MAX_FRESH_GRANTS) {
      freshGrants.add(grant);
    }
  }

  void lend() {
    lend(kind -> {
      Job job = queues.get(kind).pollFirst();
      if (job != null) {
        waitingGrants.remove(job.getGrant());
      }
      return job;
    });
  }

  /** Keeps the fleet busy with jobs that are not the workload's. */
  void lendWarmUp(Ticket ticket) {
    lend(kind ->
        Tickets.stamp(Job.newBuilder(), ticket)
            .setId(- ++warmUpJobs)
            .setKind(kind)
            .setEffectMicros(Math.min(500_000, warmUpStream.next().effectMicros()))
            .build());
  }

  @Override
  public void tally(int host, Tally tally) {
    Borrower borrower = borrowers.get(host);
    borrower.last = tally;
    tally.getDoneList().forEach(id -> settle(borrower, id, job -> {}));
    for (int id : tally.getHeldList()) {
      settle(borrower, id, job -> setAside.add(new Held(filledS + SET_ASIDE_S, job)));
    }
    tally.getReturnedList().forEach(id -> settle(borrower, id, this::takeBack));
  }

  @Override
  public void gone(int host) {
    Borrower borrower = borrowers.get(host);
    borrower.last = Tally.getDefaultInstance();
    List.copyOf(borrower.loans.keySet()).forEach(id -> settle(borrower, id, this::takeBack));
  }

  GrantBag waitingGrants() {
    return waitingGrants;
  }

  GrantBag heldGrants() {
    return heldGrants;
  }

  List<Integer> frozenGrants() {
    return borrowers.stream().flatMap(b -> b.last.getFrozenGrantsList().stream()).toList();
  }

  int depth() {
    return held.size() + setAside.size() + queues.stream().mapToInt(Deque::size).sum();
  }

  /** The jobs that are queued, held back or on loan. */
  IdSet left() {
    return IdSet.of(
        Stream.of(
                queues.stream().flatMap(Deque::stream),
                held.stream().map(Held::job),
                setAside.stream().map(Held::job),
                borrowers.stream().flatMap(borrower -> borrower.loans.values().stream()))
            .flatMap(jobs -> jobs)
            .mapToInt(Job::getId)
            .filter(id -> id >= 0));
  }

  private void make(double nowS) {
    JobStream.Draw draw = stream.next();
    Integer fresh = draw.held() ? null : freshGrants.poll();
    Job job =
        tickets
            .stamp(fresh == null ? draw.grant() : fresh)
            .setId(made++)
            .setKind(draw.kind().ordinal())
            .setEffectMicros(draw.effectMicros())
            .build();
    recorder.buffer(
        new Line.JobQueued(Recorder.now(), job.getId(), job.getGrant(), job.getEpoch()));
    waitingGrants.add(job.getGrant());
    if (draw.held()) {
      held.add(new Held(nowS + spec.delayS(), job));
      heldGrants.add(job.getGrant());
    } else if (fresh == null) {
      queues.get(job.getKind()).addLast(job);
    } else {
      queues.get(job.getKind()).addFirst(job);
    }
  }

  /** Deals jobs round the hosts that want them, and sends each host one batch. */
  private void lend(IntFunction<@Nullable Job> source) {
    int hosts = borrowers.size();
    List<Jobs.Builder> batches = Stream.generate(Jobs::newBuilder).limit(hosts).toList();
    for (int kind = 0; kind < KINDS; kind++) {
      for (int passed = 0; passed < hosts; passed++) {
        nextBorrower = (nextBorrower + 1) % hosts;
        Borrower borrower = borrowers.get(nextBorrower);
        if (borrower.wants(kind) && source.apply(kind) instanceof Job job) {
          borrower.loans.put(job.getId(), job);
          borrower.lent[kind]++;
          batches.get(nextBorrower).addJobs(job);
          passed = -1;
        }
      }
    }
    for (int host = 0; host < hosts; host++) {
      if (batches.get(host).getJobsCount() > 0) {
        sender.accept(host, tickets.withKey(batches.get(host)));
      }
    }
  }

  private static void settle(Borrower borrower, int id, Consumer<Job> then) {
    if (borrower.loans.remove(id) instanceof Job job) {
      borrower.lent[job.getKind()]--;
      then.accept(job);
    }
  }

  private void takeBack(Job job) {
    if (job.getId() >= 0) {
      waitingGrants.add(job.getGrant());
      queues.get(job.getKind()).addFirst(job);
    }
  }
}
