package io.fenceline.harness;

import static io.fenceline.harness.TestSources.HOME;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The manual's known issues and the tests that are expected to fail are the same list. */
class KnownIssuesTest {
  private static final Path PAGE = HOME.resolve("docs/known-issues.md");

  private static final Pattern MARKED =
      Pattern.compile("@KnownBug\\([^)]*?name\\s*=\\s*\"([^\"]+)\"");

  /** An issue that has no test yet says so inside the brackets, and so does not match. */
  private static final Pattern LISTED = Pattern.compile("(?m)\\(`([a-z0-9-]+)`\\)$");

  private static final Pattern NAMED = Pattern.compile("(?m)\\(`([a-z0-9-]+)`(?:, no test)?\\)$");

  @Test
  void eachExpectedFailureIsAKnownIssueAndTheReverse() throws IOException {
    Set<String> marked = new TreeSet<>();
    for (Path file : TestSources.all()) {
      // The harness marks only its own example.
      if (!file.startsWith(HOME.resolve("common/harness"))) {
        marked.addAll(found(MARKED, Files.readString(file)));
      }
    }

    assertThat(found(LISTED, Files.readString(PAGE))).containsExactlyInAnyOrderElementsOf(marked);
  }

  @Test
  void theReadmeNamesFiveOfThem() throws IOException {
    assertThat(found(NAMED, Files.readString(HOME.resolve("README.md"))))
        .hasSize(5)
        .doesNotHaveDuplicates()
        .isSubsetOf(found(NAMED, Files.readString(PAGE)));
  }

  private static List<String> found(Pattern pattern, String text) {
    return pattern.matcher(text).results().map(match -> match.group(1)).toList();
  }
}
