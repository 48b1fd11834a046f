package io.fenceline.log.time;

import io.fenceline.protocol.pb.Request;
import java.util.Map;

/**
 * How much of a jump ahead is only a guess, as the log keeps it in a setting for the next leader.
 * Clearing it is a request too, so the log's last request is not left dated by mended clocks.
 *
 * @param jumpMicros the jump that this describes, or 0 for none
 * @param silenceMicros the part of it that nobody is known to have seen
 */
public record JumpAhead(long jumpMicros, long silenceMicros) {
  private static final String KEY = "clock-jump-ahead";

  public static JumpAhead of(EndTime time) {
    return time.jumpMicros() > 0
        ? new JumpAhead(time.jumpMicros(), time.silenceMicros())
        : new JumpAhead(0, 0);
  }

  public static JumpAhead in(Map<String, String> settings) {
    String[] parts = settings.getOrDefault(KEY, "0 0").split(" ", 2);
    return new JumpAhead(Long.parseLong(parts[0]), Long.parseLong(parts[1]));
  }

  /** The setting follows the jump's own entry. Until it does, all of the jump counts as seen. */
  public static long silenceOf(long loggedMicros, Map<String, String> settings) {
    if (loggedMicros <= 0) {
      return 0;
    }
    JumpAhead kept = in(settings);
    return kept.jumpMicros == loggedMicros ? kept.silenceMicros : 0;
  }

  public Request asRequest() {
    Request.Builder request = Request.newBuilder();
    request
        .getSettingBuilder()
        .setKey(KEY)
        .setValue(jumpMicros == 0 ? "" : jumpMicros + " " + silenceMicros);
    return request.build();
  }
}
