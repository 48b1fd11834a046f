package io.fenceline.dist;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPathFactory;
import javax.xml.xpath.XPathNodes;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the archive that bin/release made holds, and that it needs nothing beside it. */
class ArchiveIT {
  private static final Pattern LINK = Pattern.compile("]\\((?![a-z]+:)([^)#\\s]*)(?:#([^)]+))?\\)");
  private static final String NEEDED =
      "/project/dependencies/dependency[groupId='io.fenceline' and not(scope='test' or optional='true')]/artifactId";

  @TempDir static Path home;

  @BeforeAll
  static void unpack() throws Exception {
    String script =
        "tar xzf \"$0\"/build/release/fenceline-*.tar.gz --strip-components 1 -C \"$1\"";
    assertThat(run("sh", "-c", script, Shell.HOME.toString(), home.toString())).isZero();
  }

  @Test
  void everyLinkLeadsToAFileAndAHeadingInTheArchive() throws IOException {
    List<String> dead = new ArrayList<>();
    int links = 0;
    for (Path page : files(home, ".*\\.md")) {
      for (var link : LINK.matcher(prose(page).replaceAll("`[^`\n]*`", "")).results().toList()) {
        Path target =
            link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1)).normalize();
        if (!target.startsWith(home)
            || !Files.exists(target)
            || (link.group(2) != null && !anchors(target).contains(link.group(2)))) {
          dead.add(home.relativize(page) + ": " + link.group());
        }
        links++;
      }
    }
    assertThat(dead).isEmpty();
    assertThat(links).isGreaterThan(50);
  }

  @Test
  void mavenHasEachLibrarysNeedsAndNoneOfOurTools() throws Exception {
    List<Path> poms = files(home.resolve("maven"), ".*\\.pom");
    List<String> artifacts =
        poms.stream().map(pom -> pom.getName(pom.getNameCount() - 3).toString()).toList();
    assertThat(artifacts)
        .contains(
            "fenceline-guard",
            "fenceline-client",
            "fenceline-spring-boot-starter",
            "fenceline-fhir",
            "fenceline-keycloak")
        .noneMatch(name ->
            name.matches(
                ".*-(checker|sim|drill|bench|acceptance|cli|dist|tests?|example.*|boot\\d)"));
    for (Path pom : poms) {
      var project = DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(pom.toFile());
      XPathFactory.newInstance()
          .newXPath()
          .evaluateExpression(NEEDED, project, XPathNodes.class)
          .forEach(
              needed -> assertThat(artifacts).as("for %s", pom).contains(needed.getTextContent()));
    }
  }

  @Test
  void itHasNoTestsAndNothingLeftOverFromABuild() throws IOException {
    assertThat(files(home, ".*/(src/test|tests|target|__pycache__|node_modules)/.*")).isEmpty();
    assertThat(
            files(
                home.resolve("lib"),
                ".*/(junit|assertj|fenceline-(sim|testkit|bench|drill|checker)).*"))
        .isEmpty();
    assertThat(files(home, "/(verification|workloads|journal)(/.*)?")).isEmpty();
  }

  @Test
  void thePythonPackageImportsAndTheOpenApiFileIsThere() throws Exception {
    String script = "import fenceline, fenceline.http, fenceline.postgres";
    assertThat(run("env", "PYTHONPATH=clients/python", "/usr/bin/python3", "-B", "-c", script))
        .isZero();
    assertThat(files(home, ".*/py\\.typed")).hasSize(1);
    assertThat(files(home, ".*/openapi\\.yaml")).hasSize(1);
  }

  /** As GitHub makes them. */
  private static List<String> anchors(Path page) throws IOException {
    return prose(page)
        .lines()
        .filter(line -> line.startsWith("#"))
        .map(line ->
            line.toLowerCase(Locale.ROOT).replaceAll("^#+ |[^\\p{L}\\d _-]", "").replace(' ', '-'))
        .toList();
  }

  private static String prose(Path page) throws IOException {
    return Files.readString(page).replaceAll("(?ms)^```.*?^```", "");
  }

  private static List<Path> files(Path directory, String pattern) throws IOException {
    try (Stream<Path> all = Files.walk(directory)) {
      return all.filter(file -> ("/" + home.relativize(file)).matches(pattern)).toList();
    }
  }

  private static int run(String... command) throws Exception {
    return new ProcessBuilder(command).directory(home.toFile()).inheritIO().start().waitFor();
  }
}
