package io.fenceline.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

class ExpectedFailureTest {
  @Test
  @KnownBug(name = "example", failsWith = "rows stored")
  void theBugsOwnFailurePasses() {
    assertThat(1).as("rows stored").isEqualTo(100);
  }

  @Test
  void aTestThatPassesFails() {
    assertThatThrownBy(() -> expect(() -> {})).hasMessageContaining("example did not show");
  }

  @Test
  void anotherAssertionFails() {
    assertThatThrownBy(() -> expect(() -> assertThat(1).as("the control").isEqualTo(100)))
        .hasMessage("this is not the known bug example")
        .cause()
        .hasMessageContaining("the control");
  }

  @Test
  void anExceptionFailsWhateverItSays() {
    IOException broken = new IOException("rows stored");
    assertThatThrownBy(() ->
            expect(() -> {
              throw broken;
            }))
        .isSameAs(broken);
  }

  private static void expect(Executable test) throws Throwable {
    ExpectedFailure.expect(
        ExpectedFailureTest.class
            .getDeclaredMethod("theBugsOwnFailurePasses")
            .getAnnotation(KnownBug.class),
        () -> {
          test.execute();
          return null;
        });
  }
}
