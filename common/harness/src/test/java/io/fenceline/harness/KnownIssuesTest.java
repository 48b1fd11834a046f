package io.fenceline.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The README's known issues and the tests that are expected to fail are the same list. */
class KnownIssuesTest {
  private static final Path HOME = Path.of(System.getProperty("fenceline.home"));
  private static final Pattern MODULE = Pattern.compile("<module>(.*)</module>");
  private static final Pattern MARKED =
      Pattern.compile("@KnownBug\\([^)]*?name\\s*=\\s*\"([^\"]+)\"");

  /** An issue that has no test yet says so inside the brackets, and so does not match. */
  private static final Pattern LISTED = Pattern.compile("(?m)\\(`([a-z0-9-]+)`\\)$");

  @Test
  void eachExpectedFailureIsAKnownIssueAndTheReverse() throws IOException {
    String page = Files.readString(HOME.resolve("README.md"));
    Set<String> marked = new TreeSet<>();
    for (String module : found(MODULE, Files.readString(HOME.resolve("pom.xml")))) {
      Path tests = HOME.resolve(module).resolve("src/test/java");
      // The harness marks only its own example.
      if (Files.isDirectory(tests) && !module.equals("common/harness")) {
        try (var files = Files.walk(tests)) {
          for (Path file : files.filter(Files::isRegularFile).toList()) {
            marked.addAll(found(MARKED, Files.readString(file)));
          }
        }
      }
    }

    assertThat(found(LISTED, page)).containsExactlyInAnyOrderElementsOf(marked);
  }

  private static List<String> found(Pattern pattern, String text) {
    return pattern.matcher(text).results().map(match -> match.group(1)).toList();
  }
}
