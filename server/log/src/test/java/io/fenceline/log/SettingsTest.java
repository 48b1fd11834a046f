package io.fenceline.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.harness.KnownBug;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.SettingRequest;
import org.junit.jupiter.api.Test;

class SettingsTest extends OnOneNode {
  @Test
  @KnownBug(name = "withdrawals-fill-up", failsWith = "one more withdrawal is refused")
  void earlierWithdrawalsLeaveRoomForAnother() {
    for (int i = 0; i < Limits.SETTINGS; i++) {
      assertThat(withdraw("old" + i).hasRejection()).isFalse();
    }

    assertThat(withdraw("stolen").hasRejection()).as("one more withdrawal is refused").isFalse();
  }

  private Answer withdraw(String id) {
    var setting = SettingRequest.newBuilder().setKey(LogNode.WITHDRAWN + id).setValue("admin");
    return node.ask(Request.newBuilder().setSetting(setting).build());
  }
}
