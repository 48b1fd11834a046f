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

/** The README's known issues and the tests that are expected to fail are the same list. */
class KnownIssuesTest {
  private static final Path PAGE = HOME.resolve("README.md");
  private static final Path SCRIPTS = HOME.resolve("verification/open-bugs/list");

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
    for (String line : Files.readAllLines(SCRIPTS)) {
      marked.add(line.replaceAll("^\\S+/| .*", ""));
    }

    assertThat(found(LISTED, Files.readString(PAGE))).containsExactlyInAnyOrderElementsOf(marked);
  }

  @Test
  void allButFiveAreFoldedAndNoneIsNamedTwice() throws IOException {
    String page = Files.readString(PAGE);

    assertThat(found(NAMED, page.substring(0, page.indexOf("<details>")))).hasSize(5);
    assertThat(found(NAMED, page)).doesNotHaveDuplicates();
  }

  private static List<String> found(Pattern pattern, String text) {
    return pattern.matcher(text).results().map(match -> match.group(1)).toList();
  }
}
