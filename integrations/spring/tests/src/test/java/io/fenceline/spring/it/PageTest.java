package io.fenceline.spring.it;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.testkit.DocExamples;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class PageTest {
  @Test
  void thePageShowsCodeThatTheTestsRun() throws IOException {
    Path page = Boot.HOME.resolve("docs/spring.md");
    Path app = Path.of("src/test/java/io/fenceline/spring/app");
    assertThat(DocExamples.missingFrom(app.resolve("NoteController.java"), page))
        .doesNotContainAnyElementsOf(DocExamples.missingFrom(app.resolve("Note.java"), page));
  }
}
