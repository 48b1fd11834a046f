package io.fenceline.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The rules of the repository's layout that the compiler does not know. */
class LayoutTest {
  private static final Path HOME = Path.of(System.getProperty("fenceline.home"));

  @Test
  void noIntegrationUsesTheGuardsInternals() throws IOException {
    var isProduct = HOME.getFileSystem().getPathMatcher("glob:**/src/main/**.java");
    List<Path> sources;
    try (var files = Files.walk(HOME.resolve("integrations"))) {
      sources = files.filter(isProduct::matches).toList();
    }

    assertThat(sources)
        .isNotEmpty()
        .filteredOn(source -> contentOf(source.toFile()).contains("fenceline.guard.internal"))
        .as("the files that should use io.fenceline.guard.spi instead")
        .isEmpty();
  }
}
