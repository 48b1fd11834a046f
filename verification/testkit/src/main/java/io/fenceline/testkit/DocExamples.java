package io.fenceline.testkit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** The fenced code blocks of a Markdown page, so that a test can run what the page shows. */
public final class DocExamples {
  private DocExamples() {}

  /** The page's blocks in that language, in order. */
  public static List<String> blocks(Path page, String language) throws IOException {
    return Pattern.compile("^```" + language + "\n(.*?)^```", Pattern.MULTILINE | Pattern.DOTALL)
        .matcher(Files.readString(page))
        .results()
        .map(block -> block.group(1))
        .toList();
  }

  /** The page's Java blocks that the source does not hold, apart from spacing and comments. */
  public static List<String> missingFrom(Path source, Path page) throws IOException {
    String code = bare(Files.readString(source));
    return blocks(page, "java").stream().filter(block -> !code.contains(bare(block))).toList();
  }

  private static String bare(String java) {
    return java.replaceAll("(?m)(^|\\s)// .*", "").replaceAll("\\s", "");
  }
}
