package io.fenceline.dist;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.api.ServerConfig;
import io.fenceline.harness.FreePorts;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses what bin/release made, outside the checkout. */
class ReleaseIT {
  private static final Path RELEASE = Shell.HOME.resolve("build/release");
  private static final Path CONSUMER =
      Shell.HOME.resolve("deploy/dist/src/test/resources/consumer");
  private static final String GRANT = "--patient ada --app sleep --scope labs";

  private static String version;

  @TempDir Path directory;

  @BeforeAll
  static void requireRelease() throws IOException {
    assertThat(RELEASE).as("bin/release makes this").exists();
    String archive = Files.readString(RELEASE.resolve("SHA256SUMS")).strip();
    version = archive.replaceAll(".* fenceline-|\\.tar\\.gz$", "");
  }

  @Test
  void aNewProjectGuardsAnEffectOnAClusterFromTheArchive() throws Exception {
    Shell shell =
        new Shell(directory, directory.resolve("fenceline-" + version + "/bin/fenceline"));
    String archive = RELEASE.resolve("fenceline-" + version + ".tar.gz").toString();
    shell.run(List.of("tar", "xzf", archive)).expect(0);
    String classPath = buildNewProject(shell);
    try {
      String guards = shell.ok("up --port 0 --json").json().get("guard_directory").asText();
      String ticket = shell.ok("grant " + GRANT).out().strip();
      String java = System.getProperty("java.home") + "/bin/java";
      List<String> importer = List.of(java, "-cp", classPath, "Importer", guards, ticket);

      shell.run(importer).expect(0);
      assertThat(Files.deleteIfExists(shell.file("record.txt"))).isTrue();

      shell.ok("revoke " + GRANT);
      assertThat(shell.run(importer).expect(0).out()).isEqualTo("REVOKED\n");
      assertThat(shell.file("record.txt")).doesNotExist();

      shell.ok("receipt export 1");
      assertThat(shell.ok("verify receipt-1.json").out()).contains("VERIFIED receipt-1.json");
      String verifier = "fenceline-" + version + "/receipt/verifier/verify.mjs";
      shell.run(List.of("node", verifier, ".fenceline/receipt.pub", "receipt-1.json")).expect(0);
    } finally {
      shell.ok("down --delete");
    }
  }

  /** Each brings another version of Netty, and Maven would mix their modules. */
  @Test
  void theLibrariesWorkBesideTheAwsSdkSpringBootAndGrpc() throws Exception {
    Shell shell = Shell.in(directory);
    maven(
        shell,
        CONSUMER.resolveSibling("neighbours"),
        RELEASE.resolve("maven"),
        "dependency:copy-dependencies");
    try {
      shell.ok("up --port 0");
      String java = System.getProperty("java.home") + "/bin/java";
      String jars = "project/target/dependency/*";
      var run = shell.run(List.of(java, "-cp", jars, "project/Neighbours.java", ".fenceline"));
      assertThat(run.expect(0).out())
          .contains("the SDK read an export", "the SDK read a page", "gRPC connected");
    } finally {
      shell.ok("down --delete");
    }
  }

  @Test
  void theTestKitWorksBesideTheAwsSdk() throws Exception {
    assertThat(besideTheSdk("testkit", "WithTestkit", "")).contains("the SDK read a page");
  }

  @Test
  void anEmbeddedAgentWorksBesideTheAwsSdk() throws Exception {
    Shell shell = Shell.in(directory);
    try {
      shell.ok("up --port 0");
      shell.ok("credential issue embedded");
      String log = ServerConfig.read(shell.file(".fenceline/nodes/n1/node.json")).agentListen();
      String port = log.substring(log.lastIndexOf(':') + 1);
      assertThat(besideTheSdk("agent", "WithAgent", port)).contains("the SDK read a page");
    } finally {
      shell.ok("down --delete");
    }
  }

  private String besideTheSdk(String part, String program, String argument) throws Exception {
    Shell shell = Shell.in(directory);
    maven(
        shell,
        CONSUMER.resolveSibling("embedded"),
        RELEASE.resolve("maven"),
        "-Dpart=" + part,
        "dependency:copy-dependencies");
    String java = System.getProperty("java.home") + "/bin/java";
    String port = "-Dport=" + FreePorts.one();
    String source = "project/" + program + ".java";
    return shell
        .run(List.of(java, port, "-cp", "project/target/dependency/*", source, argument))
        .expect(0)
        .out();
  }

  /** Runs the goals on a copy of the project, with an empty local repository. */
  private static void maven(Shell shell, Path project, Path release, String... goals)
      throws Exception {
    shell.run(List.of("cp", "-r", project.toString(), "project")).expect(0);
    Stream<String> command =
        Stream.of(
            "mvn",
            "-q",
            "-B",
            "--file=project",
            "-Dmaven.repo.local=" + shell.file("repository"),
            "-Dfenceline.repository=" + release.toUri(),
            "-Dcache.repository=" + localRepository(),
            "-Dfenceline.version=" + version);
    shell.run(Stream.concat(command, Stream.of(goals)).toList()).expect(0);
  }

  /** Builds it, and sees that the release supplied the guard. */
  private String buildNewProject(Shell shell) throws Exception {
    // The second goal also fetches what is needed only at run time.
    Path release = shell.file("fenceline-" + version + "/maven");
    maven(shell, CONSUMER, release, "compiler:compile", "compiler:testCompile");
    try (Stream<Path> files = Files.walk(shell.file("repository/io/fenceline"))) {
      List<Path> all = files.toList();
      assertThat(all)
          .filteredOn(file -> file.endsWith("_remote.repositories"))
          .isNotEmpty()
          .allSatisfy(origins -> assertThat(origins).content().doesNotContain(">cache="));
      List<Path> jars = all.stream().filter(file -> file.toString().endsWith(".jar")).toList();
      assertThat(jars).as("the guard and what it brings").hasSize(2);
      return Stream.of(List.of(shell.file("project/target/classes")), jars, guardsLibraries(shell))
          .flatMap(List::stream)
          .map(Path::toString)
          .collect(Collectors.joining(File.pathSeparator));
    }
  }

  /** Maven's own plugins are in that repository too, maybe with other versions of these. */
  private static List<Path> guardsLibraries(Shell shell) throws IOException {
    Path shipped = shell.file("fenceline-" + version + "/lib");
    try (Stream<Path> files = Files.walk(shell.file("repository"))) {
      return files
          .filter(file -> file.getFileName().toString().matches("(asm|jffi)-[0-9].*\\.jar"))
          .filter(jar -> Files.exists(shipped.resolve(jar.getFileName())))
          .toList();
    }
  }

  /** Where this build's libraries lie. Maven downloads only what it lacks. */
  static String localRepository() {
    String junit = Test.class.getProtectionDomain().getCodeSource().getLocation().toString();
    return junit.substring(0, junit.lastIndexOf("/org/junit/"));
  }

  @Test
  void everyLibraryHasItsSourcesAndJavadoc() throws IOException {
    List<Path> jars;
    try (Stream<Path> files = Files.walk(RELEASE.resolve("maven"))) {
      jars = files.filter(file -> file.toString().endsWith(version + ".jar")).toList();
    }
    assertThat(jars)
        .map(jar -> jar.getFileName().toString())
        .contains("fenceline-guard-" + version + ".jar", "fenceline-client-" + version + ".jar");
    for (Path jar : jars) {
      assertThat(Path.of(jar.toString().replaceAll("\\.jar$", "-sources.jar"))).isNotEmptyFile();
      assertThat(Path.of(jar.toString().replaceAll("\\.jar$", "-javadoc.jar"))).isNotEmptyFile();
    }
  }

  @Test
  void theReadmeShowsTheCodeThatIsTested() throws IOException {
    assertThat(Files.readString(Shell.HOME.resolve("README.md")))
        .contains(Files.readString(CONSUMER.resolve("src/main/java/Importer.java")));
  }
}
