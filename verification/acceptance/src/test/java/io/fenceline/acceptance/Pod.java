package io.fenceline.acceptance;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Runs a container of the Helm chart as a runtime would, with the manifest's command, users and
 * capabilities, in PID and mount namespaces of its own. It has no image: it sees this machine's
 * files, with the checkout at /opt/fenceline.
 */
record Pod(JsonNode spec) {
  private static final String ENTER =
      """
      mount -t tmpfs -o mode=755 none /run
      mkdir /run/java /run/home
      mount --bind "$JAVA_HOME" /run/java
      mount --bind "$1" /run/home
      mount -t tmpfs -o mode=755 none /opt
      mkdir /opt/fenceline
      mount --bind /run/home /opt/fenceline
      shift
      while [ "$1" != -- ]; do mkdir -p "$2"; mount --bind "$1" "$2"; shift 2; done
      shift
      cd /
      JAVA_HOME=/run/java exec "$@"
      """;

  /** The first pod of a template. */
  static Pod read(String template) throws IOException {
    String chart = Site.HOME.resolve("deploy/kubernetes/chart").toString();
    Process helm =
        new ProcessBuilder(
                "helm",
                "template",
                chart,
                "--set=examples.enabled=true",
                "-s",
                "templates/" + template)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    byte[] rendered = helm.getInputStream().readAllBytes();
    try (MappingIterator<JsonNode> all =
        new YAMLMapper().readerFor(JsonNode.class).readValues(rendered)) {
      return all.readAll().stream()
          .map(each -> each.at("/spec/template/spec"))
          .filter(JsonNode::isObject)
          .map(Pod::new)
          .findFirst()
          .orElseThrow();
    }
  }

  /**
   * The command line that runs a container.
   *
   * @param container a JSON pointer into the pod's spec
   * @param mounts for each path inside, the directory outside
   */
  List<String> command(String container, Map<String, Path> mounts, List<String> arguments) {
    List<String> words = new ArrayList<>();
    words.addAll(List.of("env", "JAVA_HOME=" + System.getProperty("java.home")));
    words.addAll(List.of("unshare", "--pid", "--kill-child", "--mount-proc"));
    words.addAll(List.of("sh", "-ec", ENTER, "enter", Site.HOME.toString()));
    mounts.forEach((inside, outside) -> words.addAll(List.of(outside.toString(), inside)));
    words.add("--");
    words.addAll(becomeUser(spec.at(container + "/securityContext")));
    words.addAll(texts(spec.at(container + "/command")));
    words.addAll(arguments);
    return words;
  }

  /** A container's settings override its pod's. */
  private List<String> becomeUser(JsonNode context) {
    JsonNode pod = spec.path("securityContext");
    List<String> groups = texts(pod.path("supplementalGroups"));
    StringBuilder capabilities = new StringBuilder("-all");
    texts(context.at("/capabilities/add")).forEach(name -> capabilities.append(",+").append(name));
    return List.of(
        "setpriv",
        "--reuid=" + context.path("runAsUser").asInt(pod.path("runAsUser").asInt()),
        "--regid=" + context.path("runAsGroup").asInt(pod.path("runAsGroup").asInt()),
        groups.isEmpty() ? "--clear-groups" : "--groups=" + String.join(",", groups),
        "--bounding-set=" + capabilities,
        "--no-new-privs");
  }

  static List<String> texts(JsonNode array) {
    return array.valueStream().map(JsonNode::asText).toList();
  }
}
