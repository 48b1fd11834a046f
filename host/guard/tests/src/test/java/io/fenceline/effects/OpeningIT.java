package io.fenceline.effects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Enforcement;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.UnitOfWork;
import io.fenceline.harness.Child;
import io.fenceline.harness.JavaCommand;
import io.fenceline.harness.Wait;
import io.fenceline.receipt.Component;
import io.fenceline.testkit.TestCluster;
import java.io.FileWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.RandomAccessFile;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;

/** What opening a guard does to a JVM. Each test has one of its own, as the gate is for life. */
@Tag("java17")
class OpeningIT extends OnCluster {
  private static final String STATEMENT = "org/postgresql/jdbc/PgStatement";

  private Child start(JavaCommand java, String step) throws IOException {
    return Child.start(
        directory.resolve("log"),
        java.forMain(Program.class.getName(), host.directory(), ticket, step));
  }

  private String outputOf(JavaCommand java, String step) throws Exception {
    try (Child child = start(java, step)) {
      child.process().waitFor();
      return child.output();
    }
  }

  @Test
  void observingReportsWhatEnforcingNeedsAndStillRevokes() throws Exception {
    Path state = directory.toRealPath().resolve("state");
    try (Child observing = start(JavaCommand.COMPONENT, "observe")) {
      observing.awaitOutput("effect began");
      assertThat(revoke().components())
          .filteredOn(component -> component.name().equals("observe"))
          .map(Component::enforcement)
          .containsExactly("kernel-timer-observing");
      observing.finish();
      assertThat(observing.output())
          .containsOnlyOnce("would refuse a write to file:" + state)
          .containsOnlyOnce("Gate.declare(\"file:" + state + "\");")
          .contains("OpeningIT$Program.keepState", "refusals: 4", "effect ended: REVOKED")
          .containsOnlyOnce("let a write to")
          .contains("let a write to file:" + state.resolveSibling("late"), "Refused: revoked")
          .contains("refusals in the end: 4");
    }
    assertThat(directory.resolve("late")).hasContent("2");
    assertThat(state).hasContent("2");

    Files.delete(state);
    assertThat(outputOf(JavaCommand.COMPONENT, "enforce")).contains("refused a write to file:");
    assertThat(state).doesNotExist();
    var declared = JavaCommand.COMPONENT.with("-Dfenceline.gate.declare=program:x, file:" + state);
    assertThat(outputOf(declared, "enforce")).contains("refusals: 0");
    assertThat(state).hasContent("2");
  }

  @Test
  void fileThatIsMappedAlreadyMustBeDeclared() throws Exception {
    assertThat(outputOf(JavaCommand.COMPONENT, "mapped"))
        .contains("Gate.declare(\"file:" + directory.toRealPath().resolve("mapped"))
        .doesNotContain("has a lease");
    assertThat(
            outputOf(JavaCommand.COMPONENT.with("-Dfenceline.gate.declare=file:mapped"), "mapped"))
        .contains("has a lease");
  }

  private String outputAfterRevoke(String step) throws Exception {
    try (Child child = start(JavaCommand.COMPONENT, step)) {
      child.awaitOutput("in time");
      revoke();
      child.finish();
      return child.output();
    }
  }

  @Test
  void standardOutputTakesNoTextFromWorkThatIsRevoked() throws Exception {
    String output = outputAfterRevoke("print");
    assertThat(output).doesNotContain("secret").contains("exempt", "outside");
    assertThat(output.lines()).filteredOn(line -> line.contains("withheld a line of")).hasSize(4);
  }

  @Test
  void observingOnlyReportsLinesDeclaredFilesAndMappings() throws Exception {
    Path real = directory.toRealPath();
    assertThat(outputAfterRevoke("observe more"))
        .contains("secret 1", "secret 2", "secret 3", "secret 4", "secret 5")
        .contains("let a write to code:" + Program.class.getName())
        .contains("let a write to file:" + real.resolve("declared"))
        .contains("let a write to file:" + real.resolve("mapped"))
        .contains("let a write to file:" + real.resolve("later"));
    assertThat(directory.resolve("declared")).hasContent("secret");
  }

  @Test
  void testKitTakesTheGateAwayWithItsLastCluster() throws Exception {
    Path home = directory.resolve("home");
    try (Child tests = Child.start(directory.resolve("log"), UsersTests.command(home))) {
      tests.finish();
    }
    assertThat(directory.resolve("during")).doesNotExist();
    assertThat(directory.resolve("after")).hasContent("1");
  }

  /** A test with a cluster, and then one without. */
  static final class UsersTests {
    private UsersTests() {}

    static List<String> command(Path home) {
      String servers = System.getProperty("fenceline.servers.java");
      return (servers == null
              ? JavaCommand.SERVER
              : JavaCommand.COMPONENT.with("-Dfenceline.servers.java=" + servers))
          .forMain(UsersTests.class.getName(), home);
    }

    public static void main(String[] args) throws Exception {
      try (TestCluster own = new TestCluster(Files.createDirectory(Path.of(args[0])), 1)) {
        own.addHost("host").guard("component");
        Program.tryToWrite("during");
      }
      Files.writeString(Path.of("after"), "1");
      System.exit(0);
    }
  }

  @Test
  void guardForReceiversHasTheGateToo() throws Exception {
    assertThat(outputOf(JavaCommand.COMPONENT, "receiver")).contains("refused a write to file:");
    assertThat(directory.resolve("state")).doesNotExist();
  }

  @Test
  void refusalAtExitIsPrintedAsTheLogMayHaveStopped() throws Exception {
    assertThat(outputOf(JavaCommand.COMPONENT, "exit")).contains("fenceline: refused a write");
  }

  @Test
  void reportsGoOnAfterAThousandTemporaryFiles() throws Exception {
    assertThat(outputOf(JavaCommand.COMPONENT, "many")).contains("reported program:true");
  }

  @Test
  void taskThatAnotherAgentHasWrappedIsFollowed() throws Exception {
    String name = Traced.class.getName().replace('.', '/') + ".class";
    Path copy = directory.resolve("agent").resolve(name);
    Files.createDirectories(copy.getParent());
    try (InputStream original = ClassLoader.getSystemResourceAsStream(name)) {
      fixture(copy, original.readAllBytes());
    }
    assertThat(outputOf(JavaCommand.COMPONENT.with("-Xbootclasspath/a:agent"), "traced"))
        .contains("the task has a permit: true");
  }

  @Test
  void gateOutlivesItsGuardAndALaterOneThatObserves() throws Exception {
    assertThat(outputOf(JavaCommand.COMPONENT, "reopen")).contains("refused a write to file:");
    assertThat(directory.resolve("state")).doesNotExist();
  }

  @Test
  void guardInEachOfTwoClassLoadersLetsTheOthersEffectsWrite() throws Exception {
    assertThat(outputOf(JavaCommand.COMPONENT, "twice"))
        .containsOnlyOnce("fenceline: refused a write");
    assertThat(directory.resolve("effects")).hasContent("first\nsecond\nfirst\n");
    assertThat(directory.resolve("state")).doesNotExist();
  }

  @Test
  void hookThatDoesNotFitALibraryFailsOpen() throws Exception {
    String path = changedDriver() + ":" + System.getProperty("java.class.path");
    assertThat(outputOf(JavaCommand.COMPONENT.withClassPath(path), "enforce"))
        .contains("IllegalStateException: the guard cannot install its hooks", STATEMENT)
        .doesNotContain("opened");
  }

  @Test
  void libraryThatComesLaterAndDoesNotFitIsNotLoaded() throws Exception {
    changedDriver();
    assertThat(outputOf(JavaCommand.COMPONENT, "load"))
        .contains("opened", "cannot instrument " + STATEMENT, "ClassFormatError")
        .doesNotContain("loaded the driver");
  }

  @Test
  void socketsThatNoHookSeesFailOpen() throws Exception {
    assertThat(outputOf(JavaCommand.COMPONENT.with("-Djdk.net.usePlainSocketImpl"), "enforce"))
        .contains("cannot see the writes of -Djdk.net.usePlainSocketImpl")
        .doesNotContain("opened");
  }

  /** A class path with a driver whose statement has none of the methods that the guard knows. */
  private Path changedDriver() throws IOException {
    ClassWriter empty = new ClassWriter(0);
    empty.visit(Opcodes.V17, Opcodes.ACC_PUBLIC, STATEMENT, null, "java/lang/Object", null);
    Path file = directory.resolve("driver/" + STATEMENT + ".class");
    Files.createDirectories(file.getParent());
    fixture(file, empty.toByteArray());
    return directory.resolve("driver");
  }

  /** A component that keeps a file of its own in the working directory. */
  public static final class Program {
    private static final List<ByteBuffer> MAPPED = new ArrayList<>();

    private Program() {}

    /** Takes the host's directory, a ticket and what to do. */
    public static void main(String[] args) throws Exception {
      GuardOptions options = GuardOptions.of(Path.of(args[0]), args[2], "test", "tests");
      if (args[2].equals("receiver")) {
        options = options.withEnforcement(Enforcement.RECEIVER);
      }
      if (List.of("mapped", "observe more").contains(args[2])) {
        map("mapped");
      }
      try (Guard guard =
          Guard.open(args[2].startsWith("observe") ? options.observing() : options)) {
        System.out.println("opened");
        guard.awaitLease(Duration.ofSeconds(20));
        Ticket ticket = Ticket.parse(args[1]);
        switch (args[2]) {
          case "mapped" -> System.out.println("has a lease");
          case "print" -> {
            printAfterRevoke(guard, ticket).close();
            System.out.println("outside");
          }
          case "observe more" -> {
            try (Permit.Scope revoked = printAfterRevoke(guard, ticket)) {
              Gate.declare("file:declared");
              Files.writeString(Path.of("declared"), "secret");
              map("later");
            }
          }
          case "observe" -> observe(guard, ticket);
          case "enforce", "receiver" -> keepState();
          case "exit" -> {
            Gate.reportTo(stoppedLog -> {});
            Runtime.getRuntime().addShutdownHook(new Thread(() -> tryToWrite("state")));
          }
          case "many" -> {
            Gate.reportTo(report -> System.out.println("reported " + report.destination()));
            IntStream.range(0, 1_100).forEach(i -> tryToWrite("temporary" + i));
            new ProcessBuilder("true").start();
          }
          case "traced" -> runTraced(guard, ticket);
          case "load" -> loadDriver();
          case "twice" -> {
            record(guard, ticket, "first");
            inAnotherLoader(args[0], args[1]);
            record(guard, ticket, "first");
            keepState();
          }
          case "second" -> record(guard, ticket, "second");
          default -> {}
        }
      }
      if (args[2].equals("reopen")) {
        Guard.open(options.observing()).close();
        keepState();
      }
    }

    private static void map(String name) throws IOException {
      try (var file = new RandomAccessFile(name, "rw")) {
        MAPPED.add(file.getChannel().map(FileChannel.MapMode.READ_WRITE, 0, 1));
      }
    }

    /** Leaves the thread in the revoked unit. */
    private static Permit.Scope printAfterRevoke(Guard guard, Ticket ticket) throws Exception {
      UnitOfWork request = new UnitOfWork(guard);
      request.add(List.of(ticket));
      Permit.Scope current = request.makeCurrent();
      System.out.println("in time");
      Wait.until("the revoke", PATIENCE, () -> guard.isKnownRevoked(ticket));
      System.out.println("secret 1");
      System.err.printf("%s 2%n", "secret");
      System.out.print("secret 3");
      System.out.println();
      System.out.write("secret 4\n".getBytes(UTF_8));
      new PrintWriter(System.out, true, UTF_8).println("secret 5");
      try (Permit.Scope noPatientData = Gate.exempt()) {
        System.out.println("exempt");
      }
      return current;
    }

    private static void keepState() throws IOException {
      Files.writeString(Path.of("state"), "1");
      Files.writeString(Path.of("state"), "2");
      System.out.println("refusals: " + Gate.refusals());
    }

    private static void runTraced(Guard guard, Ticket ticket) throws Exception {
      ExecutorService pool = Executors.newFixedThreadPool(1);
      Runnable task =
          () -> System.out.println("the task has a permit: " + (Permit.current() != null));
      guard.run(ticket, permit -> pool.execute(new Traced(task)));
      pool.shutdown();
      pool.awaitTermination(20, TimeUnit.SECONDS);
    }

    private static void tryToWrite(String name) {
      assertThatIOException().isThrownBy(() -> Files.writeString(Path.of(name), "1"));
    }

    private static void observe(Guard guard, Ticket ticket) throws Exception {
      keepState();
      UnitOfWork request = new UnitOfWork(guard);
      request.add(List.of(ticket));
      try (Permit.Scope current = request.makeCurrent()) {
        Files.writeString(Path.of("in time"), "1");
      }
      try {
        guard.<Exception>run(
            ticket,
            permit -> {
              System.out.println("effect began");
              Thread.sleep(60_000);
            });
      } catch (Refused refused) {
        System.out.println("effect ended: " + refused.reason());
      }
      try (Permit.Scope current = request.makeCurrent()) {
        Files.writeString(Path.of("late"), "1");
        Files.writeString(Path.of("late"), "2");
      }
      System.out.println("refusals in the end: " + Gate.refusals());
    }

    private static void record(Guard guard, Ticket ticket, String line) throws Exception {
      guard.run(
          ticket,
          permit -> {
            try (var out = new FileWriter("effects", UTF_8, true)) {
              out.write(line + "\n");
            }
          });
    }

    private static void loadDriver() throws Exception {
      try (var loader = loaderOf("driver/")) {
        loader.loadClass(STATEMENT.replace('/', '.'));
        System.out.println("loaded the driver");
      }
    }

    private static void inAnotherLoader(String host, String ticket) throws Exception {
      String[] arguments = {host, ticket, "second"};
      loaderOf(System.getProperty("java.class.path"))
          .loadClass(Program.class.getName())
          .getMethod("main", String[].class)
          .invoke(null, (Object) arguments);
    }

    private static URLClassLoader loaderOf(String classPath) throws IOException {
      String[] entries = classPath.split(":", -1);
      URL[] urls = new URL[entries.length];
      for (int i = 0; i < urls.length; i++) {
        urls[i] = Path.of(entries[i]).toUri().toURL();
      }
      return new URLClassLoader(urls, ClassLoader.getPlatformClassLoader());
    }
  }
}
