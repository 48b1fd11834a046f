package io.fenceline.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.harness.Child;
import io.fenceline.harness.Directories;
import io.fenceline.harness.FaultProxy;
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
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A real PostgreSQL server from Debian's {@code postgresql} package, on loopback, trusting every
 * local user. The caller puts the JDBC driver on the class path.
 */
public final class TestPostgres implements AutoCloseable {
  private static final Path VERSIONS = Path.of("/usr/lib/postgresql");
  private static final String PGBOUNCER =
      """
      [databases]
      postgres = host=127.0.0.1 port=%d
      [pgbouncer]
      listen_addr = 127.0.0.1
      listen_port = %d
      unix_socket_dir =
      auth_type = trust
      auth_file = users.txt
      pool_mode = transaction
      default_pool_size = 8
      server_login_retry = 0.1
      ignore_startup_parameters = extra_float_digits
      """;

  private final Path programs;
  private final Path directory;
  private final int port;
  private Child server;

  /** Makes a database in a new temporary directory, and starts it. */
  public TestPostgres() throws Exception {
    this(debianPrograms(), "initdb", "-A", "trust", "-N");
  }

  /** The same with the newest PostgreSQL, which {@code .ci/run} installs. */
  public static TestPostgres newest() throws Exception {
    String home = System.getenv("NEWEST_POSTGRES_HOME");
    if (home == null) {
      throw new IOException("set NEWEST_POSTGRES_HOME to a PostgreSQL with a bin directory");
    }
    return new TestPostgres(Path.of(home, "bin"), "initdb", "-A", "trust", "-N");
  }

  private TestPostgres(Path programs, String maker, String... options) throws Exception {
    this.programs = programs;
    directory = Files.createTempDirectory("fenceline-postgres");
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwxrwx"));
    port = Fixtures.port();
    List<String> arguments = new ArrayList<>(List.of("-D", "data", "-U", "postgres"));
    arguments.addAll(List.of(options));
    try (Child making = run(programs.resolve(maker), arguments)) {
      making.finish();
    }
    server = launch();
  }

  public int port() {
    return port;
  }

  /** A program of this server's version, such as {@code pg_dump}. */
  public Path program(String name) {
    return programs.resolve(name);
  }

  /** The JDBC URL for the superuser. */
  public String url() {
    return url(port, "postgres");
  }

  /** The JDBC URL for a role, through a port that may be a {@link FaultProxy}'s. */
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

  /**
   * Protects tables that have a {@code tickets} column, as an installation does, for a component's
   * role that is not yet connected. It needs {@code fenceline-jdbc} on the class path.
   */
  public void protect(String role, String... tables) throws IOException, SQLException {
    runProtectScript();
    execute("SELECT fenceline_guard.hide_values('" + role + "')");
    for (String table : tables) {
      execute("SELECT fenceline_guard.protect('" + table + "')");
    }
  }

  /** Runs protect.sql. It needs {@code fenceline-jdbc} on the class path. */
  public void runProtectScript() throws IOException, SQLException {
    try (var script = TestPostgres.class.getResourceAsStream("/io/fenceline/jdbc/protect.sql")) {
      execute(new String(Objects.requireNonNull(script).readAllBytes(), UTF_8));
    }
  }

  /**
   * Lets these tables without tickets take writes under a ticket, once protect.sql has been run.
   */
  public void declareNoPatientData(String... tables) throws SQLException {
    for (String table : tables) {
      execute("SELECT fenceline_guard.declare_no_patient_data('" + table + "')");
    }
  }

  /** All that the server has logged since it last started. */
  public String log() throws IOException {
    return server.output();
  }

  /** Has the server drop all that it has not flushed, as a crash does, and starts it again. */
  public void crash() throws Exception {
    stop("QUIT");
    server = launch();
  }

  /** Copies this server's files, and starts a server on them as if on an image of its disk. */
  public TestPostgres backup() throws Exception {
    return new TestPostgres(
        programs, "pg_basebackup", "-h", "127.0.0.1", "-p", "" + port, "-c", "fast", "-N");
  }

  /** Copies this server to a new one that follows it, and that its commits then wait for. */
  public TestPostgres synchronousStandby() throws Exception {
    var standby =
        new TestPostgres(
            programs,
            "pg_basebackup",
            "-h",
            "127.0.0.1",
            "-p",
            "" + port,
            "-R",
            "-c",
            "fast",
            "-N");
    execute("ALTER SYSTEM SET synchronous_standby_names = '*'");
    execute("SELECT pg_reload_conf()");
    String inSync = "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'sync'";
    server.await("the standby", () -> number(inSync) == 1);
    return standby;
  }

  /**
   * Starts Debian's {@code pgbouncer} in front of this server, in transaction mode, for one role.
   * The caller closes it.
   */
  public Child startPgBouncer(int listenPort, String role) throws Exception {
    Files.writeString(directory.resolve("users.txt"), '"' + role + "\" \"\"\n");
    Files.writeString(directory.resolve("pgbouncer.ini"), PGBOUNCER.formatted(port, listenPort));
    Child pooler = run(Path.of("/usr/sbin/pgbouncer"), List.of("pgbouncer.ini"));
    pooler.awaitOutput("process up");
    return pooler;
  }

  /** Shuts the server down, and starts it again on the same data and port. */
  public void restart() throws Exception {
    stop("INT");
    server = launch();
  }

  @Override
  public void close() throws IOException {
    try {
      stop("INT");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    Directories.delete(directory);
  }

  private void stop(String signal) throws IOException, InterruptedException {
    server.signal(signal);
    server.process().waitFor();
    server.close();
  }

  private Child launch() throws Exception {
    String times = "--track_commit_timestamp=on";
    // Tests look at revoked rows. A role's or a session's own setting turns the purge on again.
    String purge = "--fenceline.purge=off";
    Child child =
        run(
            programs.resolve("postgres"),
            List.of("-D", "data", "-p", "" + port, "-k", "", times, purge));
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

  private Child run(Path program, List<String> arguments) throws IOException {
    List<String> command = new ArrayList<>();
    if (System.getProperty("user.name").equals("root")) {
      // PostgreSQL refuses to run as root.
      command.addAll(List.of("setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"));
    }
    command.add(program.toString());
    command.addAll(arguments);
    return Child.start(directory.resolve(program.getFileName() + ".log"), command);
  }

  private static Path debianPrograms() throws IOException {
    if (!Files.isDirectory(VERSIONS)) {
      throw new IOException("no PostgreSQL in " + VERSIONS + ": run apt-get install postgresql");
    }
    try (Stream<Path> versions = Files.list(VERSIONS)) {
      return versions.max(Comparator.naturalOrder()).orElseThrow().resolve("bin");
    }
  }
}
