package io.fenceline.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.fenceline.client.Targets;
import io.fenceline.harness.Child;
import io.fenceline.harness.Wait;
import io.fenceline.protocol.Credential;
import io.fenceline.receipt.Receipt;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The Kubernetes recipe, in real namespaces but without Kubernetes. */
class ContainersIT extends OnSite {
  private static final String MAIN = "/containers/0";
  private static final String SHARED = "/run/fenceline";
  private static final String PROBE = "/run/probe";
  private static final int KILLED = 128 + 9;

  @BeforeAll
  static void needsNamespaces() throws Exception {
    Process probe =
        new ProcessBuilder("sh", "-c", "unshare --pid --fork --mount-proc tini -- true").start();
    assumeTrue(probe.waitFor() == 0, "needs root, PID and mount namespaces, and tini");
  }

  @Test
  void podsShareTheDirectoryAndTheirEndsAreSeen() throws Exception {
    Child agent = installAgent();
    Child stuck = component("stuck");
    Child deleted = component("deleted");
    stuck.awaitOutput("leased: true");
    deleted.awaitOutput("leased: true");

    Child next = agent("next");
    next.awaitOutput("Ready to take over");
    assertThat(isReady("next")).isTrue();
    init(agent).destroy();
    next.awaitOutput("serves the guards");
    awaitComponents(2);
    Receipt both = client.revoke(Targets.patient("nobody")).await();
    assertThat(both.counts().total()).isEqualTo(2);
    assertThat(both.expiredHosts()).isEmpty();

    assertThat(componentCan("head -c 1 table")).isTrue();
    assertThat(componentCan("true >> table || rm -f table || rm agent.sock")).isFalse();

    // The agent cannot see this process, and learns of its end from the slot's lock.
    init(deleted).destroyForcibly();
    awaitComponents(1);

    stuck.process().getOutputStream().write((grant("ada") + "\n").getBytes(UTF_8));
    stuck.process().getOutputStream().flush();
    stuck.awaitOutput("inside the effect");
    Receipt receipt = client.revoke(Targets.patient("ada")).await();
    assertThat(receipt.counts().fenced()).isEqualTo(1);
    assertThat(stuck.process().waitFor(Site.PATIENCE)).isTrue();
    assertThat(stuck.process().exitValue()).isEqualTo(KILLED);
    awaitComponents(0);
  }

  @Test
  void aPodThatTheLogRefusesExitsAndIsNeverReady() throws Exception {
    Child first = installAgent();
    Wait.until("the first pod to be ready", Site.PATIENCE, () -> isReady("first"));
    site.ok("credential withdraw " + Credential.load(site.file(".fenceline/hosts/k1")).id());

    Child refused = agent("refused");
    refused.awaitOutput("could not serve this host");
    assertThat(refused.process().waitFor()).isNotZero();
    assertThat(isReady("refused")).isFalse();
    assertThat(first.process().isAlive()).isTrue();
  }

  @Test
  void aComponentWithoutAnInitIsToldToGetOne() throws Exception {
    installAgent();
    List<String> command = componentCommand("alone");
    command.subList(command.indexOf("tini"), command.indexOf("tini") + 2).clear();
    Child alone = site.start("alone", command);
    alone.awaitOutput("PID 1");
    assertThat(alone.process().waitFor()).isEqualTo(1);
  }

  private Child installAgent() throws Exception {
    site.ok("credential issue k1");
    Pod pod = Pod.read("agent.yaml");
    String user = pod.spec().at(MAIN + "/securityContext/runAsUser").asText();
    site.start("chown", List.of("chown", "-R", user, ".fenceline/hosts/k1")).finish();
    Files.createDirectory(site.shared("k1"));
    site.start("init", pod.command("/initContainers/0", shared(), List.of())).finish();
    Child agent = agent("first");
    agent.awaitOutput("serves the guards");
    return agent;
  }

  /** The credential goes under /run, so that its mount point is not made on this machine. */
  private Child agent(String name) throws IOException {
    Pod pod = Pod.read("agent.yaml");
    List<String> arguments =
        Pod.texts(pod.spec().at(MAIN + "/args")).stream()
            .map(word -> word.replace("/etc/fenceline/agent", "/run/agent"))
            .toList();
    Path probe = Files.createDirectory(site.file(name + ".probe"));
    Files.setAttribute(probe, "unix:mode", 0777);
    Path credential = site.file(".fenceline/hosts/k1");
    Map<String, Path> mounts =
        Map.of(SHARED, site.shared("k1"), "/run/agent", credential, PROBE, probe);
    return site.start("agent", pod.command(MAIN, mounts, arguments));
  }

  private boolean isReady(String name) throws Exception {
    List<String> probe =
        Pod.texts(Pod.read("agent.yaml").spec().at(MAIN + "/readinessProbe/exec/command")).stream()
            .map(word -> word.replace(PROBE, site.file(name + ".probe").toString()))
            .toList();
    return site.start("probe", probe).process().waitFor() == 0;
  }

  private Child component(String name) throws IOException {
    return site.start(name, componentCommand(name));
  }

  private List<String> componentCommand(String name) throws IOException {
    List<String> java =
        List.of(
            "/run/java/bin/java",
            "-Xmx64m",
            "--enable-native-access=ALL-UNNAMED",
            "-XX:+EnableDynamicAgentLoading",
            "-cp",
            "/opt/fenceline/build/lib/*:/opt/fenceline/verification/acceptance/target/test-classes",
            ComponentMain.class.getName(),
            SHARED,
            name);
    return Pod.read("examples.yaml").command(MAIN, shared(), java);
  }

  private boolean componentCan(String script) throws Exception {
    List<String> shell = List.of("sh", "-c", "cd " + SHARED + " && (" + script + ")");
    List<String> command = Pod.read("examples.yaml").command(MAIN, shared(), shell);
    return site.start("shell", command).process().waitFor() == 0;
  }

  private Map<String, Path> shared() {
    return Map.of(SHARED, site.shared("k1"));
  }

  private static ProcessHandle init(Child container) {
    return container.process().children().findAny().orElseThrow();
  }

  private void awaitComponents(int count) throws Exception {
    Wait.until(
        count + " components",
        Site.PATIENCE,
        () -> client.status().get().countComponents() == count);
  }
}
