package io.fenceline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.fenceline.api.ServerConfig;
import io.fenceline.harness.Child;
import io.fenceline.harness.Wait;
import io.fenceline.testkit.DocExamples;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The log's StatefulSet and the manual's steps, in real namespaces, with a hosts file for DNS. */
class LogPodsIT {
  private static final int PODS = 5;
  private static final String MAIN = "/containers/0";
  private static final String INIT = "/initContainers/0";

  /** Stands in for kubectl: what it would execute in a pod runs on that pod's volume. */
  private static final String KUBECTL =
      """
      kubectl() {
        [ "$3 $4" != "get pod" ] || echo "machine-${5##*-}"
        [ "$1 $2" != "get node" ] || echo "zone-$((${3##*-} / 2))"
        [ "$3" = exec ] || return 0
        volume=$PWD/$5; shift 8
        env -C "$volume" setpriv --reuid=7400 --regid=7400 --clear-groups "${@//\\/var\\/lib\\/fenceline-log/.}"
      }
      """;

  private final String network = "127.%d.%d.".formatted(randomOctet(), randomOctet());
  private final int[] addresses = {1, 2, 3, 4, 5};
  private Site site;
  private Pod pod;

  @AfterEach
  void close() throws Exception {
    site.close();
  }

  @Test
  void theLogOutlivesAZoneWhosePodsReturnAtNewAddresses(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    site = new Site(directory, directory, Site.JVM_OPTIONS);
    Files.setAttribute(directory, "unix:mode", 0711);
    pod = Pod.read("log.yaml");
    Files.createDirectory(site.file("dns"));
    publishAddresses();
    install();
    List<Child> nodes = new ArrayList<>();
    for (int i = 0; i < PODS; i++) {
      nodes.add(start(i, MAIN));
    }
    awaitReady(0, 1, 2, 3, 4);
    fenceline("grant --patient ada --app sleep --scope labs");
    assertThat(ServerConfig.read(volume(4).resolve("node.json")).site()).isEqualTo("zone-2");

    nodes.subList(0, 2).forEach(Child::close);
    fenceline("revoke --patient ada --app sleep --scope labs");
    addresses[0] = 6;
    addresses[1] = 7;
    publishAddresses();
    for (int i = 0; i < 2; i++) {
      start(i, INIT).finish();
      start(i, MAIN);
    }
    awaitReady(0, 1);

    // Now there is no majority without them.
    nodes.subList(2, 4).forEach(Child::close);
    fenceline("receipt export 1");
    assertThat(fenceline("verify receipt-1.json")).contains("VERIFIED");
    fenceline("grant --patient bob --app sleep --scope labs");
    assertThat(passes(0, "livenessProbe") && passes(0, "startupProbe")).isTrue();
  }

  private void install() throws Exception {
    List<Child> waiting = new ArrayList<>();
    for (int i = 0; i < PODS; i++) {
      Path volume = Files.createDirectory(volume(i));
      Files.setAttribute(volume, "unix:gid", pod.spec().at("/securityContext/fsGroup").asInt());
      Files.setAttribute(volume, "unix:mode", 02775);
      waiting.add(start(i, INIT));
    }
    List<String> steps =
        DocExamples.blocks(Site.HOME.resolve("docs/deployment.md"), "sh").stream()
            .filter(block -> block.contains("fenceline-log-$i"))
            .toList();
    for (String step : steps) {
      assertThat(waiting).allMatch(child -> child.process().isAlive());
      String script = "PATH=$0/bin:$PATH\n" + KUBECTL + step;
      site.start("step", List.of("bash", "-ec", script, Site.HOME.toString())).finish();
    }
    assertThat(steps).hasSize(2);
    for (Child child : waiting) {
      child.finish();
    }
  }

  /** The client reads /etc/hosts itself, so it gets a mount namespace with ours in that place. */
  private String fenceline(String words) throws Exception {
    String script = "mount --bind dns/hosts /etc/hosts && exec \"$0\"/bin/fenceline " + words;
    Child command =
        site.start(
            "command", List.of("unshare", "--mount", "sh", "-c", script, Site.HOME.toString()));
    command.finish();
    return command.output();
  }

  /** The volume goes under /run, so that its mount point is not made on this machine. */
  private Child start(int index, String container) throws Exception {
    String mount = pod.spec().at(container + "/volumeMounts/0/mountPath").asText();
    List<String> arguments =
        Pod.texts(pod.spec().at(container + "/args")).stream()
            .map(word -> word.replace(mount, "/run/data"))
            .toList();
    String options = pod.spec().at(MAIN + "/env/0/value").asText();
    List<String> command = new ArrayList<>(List.of("env"));
    command.add(
        "FENCELINE_JAVA_OPTS=%s %s -Djdk.net.hosts.file=/run/dns/hosts"
            .formatted(options, Site.JVM_OPTIONS));
    var mounts = Map.of("/run/data", volume(index), "/run/dns", site.file("dns"));
    command.addAll(pod.command(container, mounts, arguments));
    return site.start("pod" + index, command);
  }

  private void awaitReady(int... indexes) throws Exception {
    for (int index : indexes) {
      Wait.until("pod " + index, Site.PATIENCE, () -> passes(index, "readinessProbe"));
    }
  }

  /** As the kubelet asks: at the pod's address, with no token and no check of the certificate. */
  private boolean passes(int index, String probe) throws Exception {
    JsonNode get = pod.spec().at(MAIN + "/" + probe + "/httpGet");
    JsonNode port =
        pod.spec()
            .at(MAIN + "/ports")
            .valueStream()
            .filter(each -> each.get("name").equals(get.get("port")))
            .findAny()
            .orElseThrow()
            .get("containerPort");
    String url =
        "%s://%s%d:%s%s"
            .formatted(
                get.get("scheme").asText(),
                network,
                addresses[index],
                port,
                get.get("path").asText());
    var curl = new ProcessBuilder("curl", "-skf", "--noproxy", "*", "-o", "/dev/null", url);
    return curl.start().waitFor() == 0;
  }

  private void publishAddresses() throws Exception {
    List<String> lines = new ArrayList<>(List.of("127.0.0.1 localhost"));
    for (int i = 0; i < PODS; i++) {
      lines.add(
          "%s%d fenceline-log-%d.fenceline-log.fenceline.svc.cluster.local"
              .formatted(network, addresses[i], i));
    }
    Files.write(site.file("dns/hosts"), lines);
  }

  private Path volume(int index) {
    return site.file("fenceline-log-" + index);
  }

  private static int randomOctet() {
    return ThreadLocalRandom.current().nextInt(1, 255);
  }
}
