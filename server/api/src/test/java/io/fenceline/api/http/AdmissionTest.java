package io.fenceline.api.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class AdmissionTest {
  @ParameterizedTest
  @EnumSource(names = "PUBLIC", mode = EnumSource.Mode.EXCLUDE)
  void noTokenCanUseUpAKindOfRequest(RequestKind kind) {
    Admission admission = new Admission(ApiLimits.DEFAULT);
    Admission.Permits greedy = admission.of("greedy");
    assertThat(admission.tryEnter(greedy, kind, kind.maxOpen)).isTrue();
    assertThat(admission.tryEnter(greedy, kind, 1)).isFalse();

    assertThat(admission.tryEnter(admission.of("other"), kind, 1)).isTrue();

    admission.leave(greedy, kind, kind.maxOpen);
    assertThat(admission.open(kind)).isOne();
  }

  @Test
  void aBulkRevokeLeavesRoomForAGrant() {
    Admission admission = new Admission(ApiLimits.DEFAULT);
    admission.enter(
        admission.of("bulk"), RequestKind.REVOKE_BATCH, RequestKind.REVOKE_BATCH.maxOpen);

    assertThat(catchThrowable(() -> admission.enter(admission.of("portal"), RequestKind.GRANT, 1)))
        .as("another caller's grant")
        .isNull();
    Admission.Permits loader = admission.of("loader");
    admission.enter(loader, RequestKind.GRANT_BATCH, 1);
    assertThat(catchThrowable(() -> admission.enter(loader, RequestKind.GRANT_BATCH, 1)))
        .hasMessageContaining("revokes are queuing");
  }
}
