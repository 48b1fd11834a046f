package io.fenceline.example;

import io.fenceline.base.Ticket;
import io.fenceline.receipt.Receipt;
import io.fenceline.testkit.TestPostgres;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Judges a storm from what landed: PostgreSQL's own commit times, and the readers' last bytes. It
 * asks no guard. All times come from one machine's wall clock.
 */
final class Evidence {
  static final String LATE_COMMITS = "VIOLATION commits after the receipt's last stale moment";
  static final String STALE_READS = "VIOLATION data given to a request made after the receipt";
  static final String LATE_BYTES = "VIOLATION last bytes after the bound";
  static final String LOST_JOBS = "VIOLATION valid imports lost";
  static final String UNANSWERED = "VIOLATION revokes that the client gave up on";
  static final List<String> VIOLATIONS =
      List.of(LATE_COMMITS, STALE_READS, LATE_BYTES, LOST_JOBS, UNANSWERED);

  /**
   * Notes every version of a row in the transaction that writes it. No trigger could do so later,
   * since the purge fires none. The idle triggers make it take its lock for switching them off.
   */
  static final String KEEP_COMMIT_TIMES =
      """
      CREATE TABLE written (tickets text[]);
      SELECT fenceline_guard.declare_no_patient_data('written');
      CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS
        'BEGIN INSERT INTO written VALUES (NEW.tickets); RETURN NULL; END';
      CREATE TRIGGER keep AFTER INSERT OR UPDATE ON observations_stored FOR EACH ROW EXECUTE FUNCTION keep();
      CREATE TRIGGER keep AFTER INSERT OR UPDATE ON summaries_stored FOR EACH ROW EXECUTE FUNCTION keep();
      CREATE FUNCTION idle() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
      CREATE TRIGGER idle AFTER DELETE ON observations_stored FOR EACH ROW EXECUTE FUNCTION idle();
      CREATE TRIGGER idle AFTER DELETE ON summaries_stored FOR EACH ROW EXECUTE FUNCTION idle()
      """;

  private static final String EVERY_ROW_VERSION =
      """
      SELECT NULL, tickets, pg_xact_commit_timestamp(xmin), true FROM written
      UNION ALL SELECT id, tickets, pg_xact_commit_timestamp(xmin), false FROM observations_stored
      UNION ALL SELECT NULL, tickets, pg_xact_commit_timestamp(xmin), false FROM summaries_stored
      """;

  private record Revoke(Instant sent, Instant answered, Receipt receipt) {}

  private record Read(int patient, Instant asked, Instant lastByte, int status, String body) {}

  private final Map<Integer, CompletableFuture<Revoke>> revokes = new ConcurrentHashMap<>();
  private final Queue<Read> reads = new ConcurrentLinkedQueue<>();
  private final AtomicLong unanswered = new AtomicLong();
  private final Map<String, Object> figures = new TreeMap<>();

  /** A call that times out fails the run. It is repeated once, so that the rest can be judged. */
  void revoked(int grant, Supplier<CompletableFuture<Receipt>> call) {
    Instant sent = Instant.now();
    CompletableFuture<Receipt> complete =
        call.get()
            .exceptionallyCompose(_ -> {
              unanswered.incrementAndGet();
              return call.get();
            });
    revokes.put(grant, complete.thenApply(receipt -> new Revoke(sent, Instant.now(), receipt)));
  }

  void read(int patient, Instant asked, Instant lastByte, int status, String body) {
    reads.add(new Read(patient, asked, lastByte, status, body));
  }

  Map<String, Object> judge(TestPostgres postgres, List<Ticket> tickets, int messages)
      throws SQLException {
    VIOLATIONS.forEach(name -> figures.put(name, 0L));
    judgeReceipts();
    figures.put(UNANSWERED, unanswered.get());
    BitSet stored = judgeCommits(postgres, tickets);
    for (int message = 0; message < messages; message++) {
      countIf(!stored.get(message) && !revokes.containsKey(message % tickets.size()), LOST_JOBS);
    }
    reads.forEach(this::judgeRead);
    return figures;
  }

  private void judgeReceipts() {
    figures.put("complete receipts", (long) revokes.size());
    time(
        "from the call to the answer",
        revoke -> Duration.between(revoke.sent(), revoke.answered()));
    time(
        "from the call to acceptance",
        revoke -> Duration.between(revoke.sent(), revoke.receipt().accepted().latest()));
    time(
        "from acceptance to completion",
        revoke ->
            Duration.between(
                revoke.receipt().accepted().latest(), revoke.receipt().completed().latest()));
  }

  private void time(String name, Function<Revoke, Duration> span) {
    long[] millis =
        revokes.values().stream()
            .map(CompletableFuture::join)
            .mapToLong(revoke -> span.apply(revoke).toMillis())
            .sorted()
            .toArray();
    figures.put(
        "ms " + name + " (median, p99, most)",
        List.of(
            millis[millis.length / 2],
            millis[millis.length * 99 / 100],
            millis[millis.length - 1]));
  }

  /** Returns the messages whose rows are stored. */
  private BitSet judgeCommits(TestPostgres postgres, List<Ticket> tickets) throws SQLException {
    Map<String, Revoke> byTicket = new HashMap<>();
    revokes.forEach((grant, revoke) -> byTicket.put(tickets.get(grant).toString(), revoke.join()));
    BitSet stored = new BitSet();
    try (Connection connection = DriverManager.getConnection(postgres.url());
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.setFetchSize(10_000);
      for (ResultSet row = statement.executeQuery(EVERY_ROW_VERSION); row.next(); ) {
        if (row.getString(1) != null) {
          stored.set(Integer.parseInt(row.getString(1)));
        }
        countIf(row.getBoolean(4), "row versions committed");
        for (String ticket : (String[]) row.getArray(2).getArray()) {
          judgeCommit(row.getTimestamp(3).toInstant(), byTicket.get(ticket));
        }
      }
    }
    return stored;
  }

  private void judgeCommit(Instant committed, Revoke revoke) {
    if (revoke != null) {
      boolean late =
          committed.isAfter(revoke.receipt().lastStale()) || committed.isAfter(revoke.answered());
      countIf(late, LATE_COMMITS);
      countIf(
          !late && committed.isAfter(revoke.sent()), "commits between a request and its receipt");
    }
  }

  private void judgeRead(Read read) {
    countIf(true, "reads with status " + read.status());
    for (int scope = 0; scope < Storm.SCOPES.size(); scope++) {
      boolean given = read.status() == 200 && read.body().contains(Storm.SCOPES.get(scope));
      var pending = revokes.get(2 * read.patient() + scope);
      if (pending != null) {
        Receipt receipt = pending.join().receipt();
        boolean after = read.asked().isAfter(receipt.lastStale());
        Instant deadline = receipt.accepted().latest().plusMillis(receipt.boundMillis());
        countIf(after, "reads of a grant after its receipt");
        countIf(given && !after, "reads that got a grant's data before its receipt");
        countIf(given && after, STALE_READS);
        countIf(given && read.lastByte().isAfter(deadline), LATE_BYTES);
      }
    }
  }

  private void countIf(boolean condition, String name) {
    if (condition) {
      figures.merge(name, 1L, (before, _) -> (Long) before + 1);
    }
  }
}
