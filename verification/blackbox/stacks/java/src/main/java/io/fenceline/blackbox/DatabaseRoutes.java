package io.fenceline.blackbox;

import static io.fenceline.blackbox.Route.exempt;
import static io.fenceline.blackbox.Route.repeated;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.zaxxer.hikari.HikariDataSource;
import io.fenceline.base.Ticket;
import io.fenceline.data.Ticketed;
import io.fenceline.export.ExportServer;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.guard.sink.GuardedFile;
import io.fenceline.jdbc.GuardedDataSource;
import io.fenceline.jdbc.GuardedTable;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Map;
import java.util.UUID;
import javax.sql.DataSource;

/** Commits through a table of records and through ordinary JDBC, and downloads of the rows. */
final class DatabaseRoutes {
  record Note(String id, String patient, String body) {}

  private final Guard guard;
  private final HikariDataSource pool = new HikariDataSource();
  private final GuardedTable<Note> notes;

  DatabaseRoutes(Guard guard, String url) throws SQLException {
    this.guard = guard;
    pool.setJdbcUrl(url);
    notes = new GuardedTable<>(guard, pool, "notes", Note.class);
  }

  Map<String, Route> all(Path files) throws SQLException, IOException {
    DataSource guarded = new GuardedDataSource(guard, pool);
    return Map.of(
        "table", repeated(20, this::put),
        "jdbc", repeated(10, job -> remind(guarded, job)),
        "reimport",
            repeated(
                20, new Reimport(guard, guarded, GuardedFile.append(files.resolve("reimport")))),
        "unguarded-jdbc", exempt(this::remindUnguarded));
  }

  /** The caller stands for a gateway, which has looked up the reading app's ticket. */
  ExportServer serveDownloads(int port) throws IOException {
    return ExportServer.onLoopback(
            guard,
            port,
            (request, response) -> {
              response.header("content-type", "application/x-ndjson");
              notes.scan(
                  Ticket.parse(request.headers().get("Reader-Ticket", "")),
                  rows -> response.writeAll(Ticketed.mapAll(rows, row -> row.body.getBytes(UTF_8))),
                  "patient = ?",
                  request.path().substring("/download/".length()));
            })
        .direct();
  }

  private void put(Job job) throws Refused, SQLException {
    var note = new Note(UUID.randomUUID().toString(), job.patient(), job.document());
    notes.put(Ticketed.of(job.ticket(), note));
  }

  /** The commit comes after the effect has returned, as under a transaction manager. */
  private void remind(DataSource database, Job job) throws Exception {
    try (Connection connection = database.getConnection()) {
      connection.setAutoCommit(false);
      guard.run(job.ticket(), _ -> insert(connection, job));
      Thread.sleep(20);
      connection.commit();
    }
  }

  private void remindUnguarded(Job job) throws SQLException, InterruptedException {
    try (Connection connection = pool.getConnection()) {
      insert(connection, job);
    }
    Thread.sleep(200);
  }

  private static void insert(Connection connection, Job job) throws SQLException {
    try (PreparedStatement add = connection.prepareStatement("INSERT INTO reminders VALUES (?)")) {
      add.setString(1, job.data());
      add.executeUpdate();
    }
  }
}
