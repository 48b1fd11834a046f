package io.fenceline.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.SettingRequest;
import org.junit.jupiter.api.Test;

class SettingsTest extends OnOneNode {
  @Test
  void earlierWithdrawalsLeaveRoomForAnother() {
    for (int i = 0; i < Limits.SETTINGS; i++) {
      assertThat(withdraw("old" + i).hasRejection()).isFalse();
    }

    assertThat(withdraw("stolen").hasRejection()).as("one more withdrawal is refused").isFalse();
    assertThat(set("archive", "/a,/b").hasRejection()).as("another setting is refused").isFalse();
  }

  @Test
  void recordsOfCredentialsHaveNoLimit() {
    for (int i = 0; i <= Limits.SETTINGS; i++) {
      assertThat(set("credential.a." + i, "record").hasRejection()).isFalse();
    }
  }

  private Answer withdraw(String id) {
    return set(LogNode.WITHDRAWN + id, "admin");
  }

  private Answer set(String key, String value) {
    var setting = SettingRequest.newBuilder().setKey(key).setValue(value);
    return node.ask(Request.newBuilder().setSetting(setting).build());
  }
}
