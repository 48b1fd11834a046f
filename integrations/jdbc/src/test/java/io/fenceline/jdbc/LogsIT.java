package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.read.ListAppender;
import com.google.common.base.Throwables;
import io.fenceline.base.Ticket;
import io.fenceline.data.Ticketed;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;
import org.springframework.jdbc.core.JdbcTemplate;

/** No value may reach the pool's log, the server's, or an exception that a caller would log. */
class LogsIT extends Database {
  private static final String SECRET = "diagnosis";

  private final Logger poolLogger = (Logger) LoggerFactory.getLogger("com.zaxxer.hikari");
  private final ListAppender<ILoggingEvent> poolLog = new ListAppender<>();
  private final StringBuilder thrown = new StringBuilder();
  private Ticket ticket;

  @BeforeEach
  void listen() {
    ticket = cluster.grant("logs", "labs");
    poolLog.start();
    poolLogger.addAppender(poolLog);
  }

  @AfterEach
  void nothingQuotesAValue() throws Exception {
    poolLogger.detachAppender(poolLog);
    assertThat(poolLog.list)
        .map(event ->
            event.getFormattedMessage() + ThrowableProxyUtil.asString(event.getThrowableProxy()))
        .noneMatch(line -> line.contains(SECRET));
    assertThat(thrown).doesNotContain(SECRET);
    assertThat(postgres.log()).doesNotContain(SECRET);
  }

  @Test
  void whenAPooledBackendIsEnded() throws Exception {
    try (var pool = pool(postgres.port(), 1, "")) {
      var table = new GuardedTable<>(guard, pool, "notes", Note.class);
      var jdbc = new JdbcTemplate(new GuardedDataSource(guard, pool));
      String insert = "INSERT INTO notes VALUES (?, ?, ?)";
      String[] tickets = {ticket.toString()};
      List<Object[]> batch =
          List.of(new Object[] {1, SECRET, tickets}, new Object[] {2, SECRET, tickets});
      for (ThrowingCallable write :
          List.<ThrowingCallable>of(
              () -> table.put(secret(1)),
              () -> table.putAll(List.of(secret(1), secret(2))),
              () -> jdbc.batchUpdate(insert, batch))) {
        try (var blocker = hold("LOCK TABLE notes")) {
          var failure = inBackground(() -> catchThrowable(write));
          awaitWaiting("relation");
          postgres.execute(sessions().replace("count(*)", "pg_terminate_backend(pid)"));
          thrown.append(Throwables.getStackTraceAsString(failure.get()));
        }
        // The pool has dropped the dead connection, although it saw no error.
        assertThat(table.fetch("true")).isEmpty();
      }
    }
  }

  @Test
  void whenTheServerRejectsAValueOrLogsEveryStatement() throws Exception {
    postgres.execute(
        """
        ALTER ROLE component SET log_statement = 'all';
        ALTER TABLE notes_stored ADD CHECK (id < 10), ADD UNIQUE (note_text);
        CREATE FUNCTION complain() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN RAISE WARNING ''odd: %'', NEW; RAISE ''bad: %'', NEW; END';
        CREATE TRIGGER complain BEFORE INSERT ON notes_stored FOR EACH ROW WHEN (NEW.id = 5)
          EXECUTE FUNCTION complain()
        """);
    try (var pool = pool(postgres.port(), 1, "")) {
      var jdbc = new JdbcTemplate(new GuardedDataSource(guard, pool));
      notes.put(secret(1));
      fails(() -> notes.put(secret(2)));
      fails(() -> notes.put(secret(5)));
      fails(() -> notes.putAll(List.of(secret(10), secret(11))));
      fails(() -> notes.fetch("note_text::int = 1"));
      fails(() -> jdbc.queryForList("SELECT * FROM notes WHERE note_text::int = 1"));
      fails(() -> jdbc.query("SELECT * FROM notes", (row, unused) -> row.getInt("note_text")));
      assertThat(postgres.log()).contains("INSERT INTO");
    }
  }

  private void fails(ThrowingCallable call) {
    Throwable failure = catchThrowable(call);
    assertThat(failure).isNotNull();
    thrown.append(Throwables.getStackTraceAsString(failure));
  }

  private Ticketed<Note> secret(int id) {
    return Ticketed.of(ticket, new Note(id, SECRET));
  }
}
