package io.fenceline.harness;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** The source files of every module's tests. */
final class TestSources {
  static final Path HOME = Path.of(System.getProperty("fenceline.home"));
  private static final Pattern MODULE = Pattern.compile("<module>(.*)</module>");

  private TestSources() {}

  static List<Path> all() throws IOException {
    List<Path> sources = new ArrayList<>();
    var modules = MODULE.matcher(Files.readString(HOME.resolve("pom.xml")));
    while (modules.find()) {
      Path tests = HOME.resolve(modules.group(1)).resolve("src/test/java");
      if (Files.isDirectory(tests)) {
        try (var files = Files.walk(tests)) {
          files.filter(Files::isRegularFile).forEach(sources::add);
        }
      }
    }
    return sources;
  }
}
