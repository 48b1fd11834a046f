package io.fenceline.api.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.fenceline.log.share.Shares;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class AdmissionTest {
  private final Admission admission = new Admission(ApiLimits.DEFAULT);
  private final List<Shares.Account> inUse = new ArrayList<>();

  @ParameterizedTest
  @EnumSource(names = "PUBLIC", mode = EnumSource.Mode.EXCLUDE)
  void noTokenCanUseUpAKindOfRequest(RequestKind kind) {
    assertThat(fill("greedy", kind)).isEqualTo(kind.maxOpen);

    assertThat(refusal("other", kind)).isNull();

    admission.of("greedy", kind).giveBack(kind.maxOpen);
    assertThat(admission.open(kind)).isOne();
  }

  @ParameterizedTest
  @EnumSource(
      names = {"PUBLIC", "BUNDLE"},
      mode = EnumSource.Mode.EXCLUDE)
  void threeTokensAtEveryLimitAtOnceLeaveRoomForAFourth(RequestKind wanted) {
    for (String greedy : List.of("a", "b", "c")) {
      for (RequestKind kind : RequestKind.values()) {
        if (kind != RequestKind.PUBLIC) {
          fill(greedy, kind);
        }
      }
    }

    assertThat(refusal("modest", wanted)).isNull();
  }

  @Test
  void aBulkRevokeLeavesRoomForAGrant() {
    fill("bulk", RequestKind.REVOKE_BATCH);

    assertThat(refusal("portal", RequestKind.GRANT)).as("another caller's grant").isNull();
    assertThat(refusal("loader", RequestKind.GRANT_BATCH)).isNull();
    assertThat(refusal("loader", RequestKind.GRANT_BATCH))
        .hasMessageContaining("revokes are queuing");
  }

  private int fill(String token, RequestKind kind) {
    int taken = 0;
    while (refusal(token, kind) == null) {
      taken++;
    }
    return taken;
  }

  private @Nullable Throwable refusal(String token, RequestKind kind) {
    inUse.add(admission.of(token, kind));
    return catchThrowable(() -> admission.enter(inUse.getLast(), kind, 1));
  }
}
