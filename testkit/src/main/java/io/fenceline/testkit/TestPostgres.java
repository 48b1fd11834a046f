package io.fenceline.testkit;

import io.fenceline.base.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * A real PostgreSQL server from Debian's {@code postgresql} package, on loopback, trusting every
 * local user. The caller puts the JDBC driver on the class path.
 */
public final class TestPostgres implements AutoCloseable {
  private static final Path VERSIONS = Path.of("/usr/lib/postgresql");

  private final Path directory;
  private final int port;
  private Child server;

  /** Makes a database in a new temporary directory, and starts it. */
  public TestPostgres() throws Exception {
    directory = Files.createTempDirectory("fenceline-postgres");
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwxrwx"));
    port = FreePorts.one();
    try (Child initdb = run("initdb", "-D", "data", "-A", "trust", "-U", "postgres", "-N")) {
      initdb.finish();
    }
    server = launch();
  }

  public int port() {
    return port;
  }

  /** The JDBC URL for the superuser. */
  public String url() {
    return url(port, "postgres");
  }

  /** The JDBC URL for a role, through a port that may be a {@link Wire}'s. */
  public static String url(int port, String role) {
    return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=" + role;
  }

  /** Runs statements as the superuser. */
  public void execute(String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(url());
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Runs a query for one number as the superuser, which sees every row that is stored. */
  public long number(String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(url());
        Statement statement = connection.createStatement();
        var result = statement.executeQuery(sql)) {
      result.next();
      return result.getLong(1);
    }
  }

  /** Shuts the server down, and starts it again on the same data and port. */
  public void restart() throws Exception {
    stop();
    server = launch();
  }

  @Override
  public void close() throws IOException {
    try {
      stop();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    Directories.delete(directory);
  }

  private void stop() throws IOException, InterruptedException {
    server.signal("INT");
    server.process().waitFor();
    server.close();
  }

  private Child launch() throws Exception {
    String settings = "--track_commit_timestamp=on";
    Child child = run("postgres", "-D", "data", "-p", "" + port, "-k", "", settings);
    child.await("PostgreSQL to accept connections", this::answers);
    return child;
  }

  private boolean answers() {
    try {
      return number("SELECT 1") == 1;
    } catch (SQLException notYet) {
      return false;
    }
  }

  private Child run(String program, String... arguments) throws IOException {
    List<String> command = new ArrayList<>();
    if (System.getProperty("user.name").equals("root")) {
      // PostgreSQL refuses to run as root.
      command.addAll(List.of("setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"));
    }
    command.add(programs().resolve(program).toString());
    command.addAll(List.of(arguments));
    return Child.start(directory.resolve(program + ".log"), command);
  }

  private static Path programs() throws IOException {
    if (!Files.isDirectory(VERSIONS)) {
      throw new IOException("no PostgreSQL in " + VERSIONS + ": run apt-get install postgresql");
    }
    try (Stream<Path> versions = Files.list(VERSIONS)) {
      return versions.max(Comparator.naturalOrder()).orElseThrow().resolve("bin");
    }
  }
}
