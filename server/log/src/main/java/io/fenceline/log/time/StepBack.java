package io.fenceline.log.time;

import io.fenceline.protocol.pb.Request;
import java.util.Map;

/**
 * When the wall clocks stepped back, as the log keeps it in a setting. Such a doubt holds valid
 * grants, so a node that starts later must not begin its day anew.
 *
 * @param jumpMicros the step that this dates, or 0 for none
 * @param wallMicros what the clocks read after it
 */
public record StepBack(long jumpMicros, long wallMicros) {
  private static final String KEY = "clock-step-back";

  public static StepBack of(EndTime time) {
    return new StepBack(Math.min(0, time.jumpMicros()), time.surelyMicros());
  }

  public static StepBack in(Map<String, String> settings) {
    String[] parts = settings.getOrDefault(KEY, "0 0").split(" ", 2);
    return new StepBack(Long.parseLong(parts[0]), Long.parseLong(parts[1]));
  }

  public Request asRequest() {
    Request.Builder request = Request.newBuilder();
    request
        .getSettingBuilder()
        .setKey(KEY)
        .setValue(jumpMicros == 0 ? "" : jumpMicros + " " + wallMicros);
    return request.build();
  }
}
