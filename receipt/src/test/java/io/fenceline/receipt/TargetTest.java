package io.fenceline.receipt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import org.junit.jupiter.api.Test;

class TargetTest {
  @Test
  @SuppressWarnings("NullAway")
  void aNullPartIsRefusedAndWidensNothing() {
    assertThatThrownBy(() -> new Target("p", "diary", null)).hasMessage("the scope is null");
    assertThatThrownBy(() -> new Target("p", null, "")).hasMessage("the app is null");
    assertThatThrownBy(() -> new Target(null, "diary", "")).hasMessage("the patient is null");
  }

  @Test
  void aPartThatTheJsonLeavesOutIsEmpty() throws Exception {
    assertThat(new ObjectMapper().readValue("{\"app\":\"diary\"}", Target.class))
        .isEqualTo(new Target("", "diary", ""));
  }
}
