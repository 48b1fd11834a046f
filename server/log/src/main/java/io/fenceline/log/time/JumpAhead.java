package io.fenceline.log.time;

import io.fenceline.protocol.pb.Request;
import java.util.Map;

/**
 * The rest of a {@link Jump} ahead, of which an entry has only the size. The log keeps it in a
 * setting for the next leader. Clearing it is a request too, so the log's last request is not left
 * dated by mended clocks.
 *
 * @param jump it is none unless it is ahead
 */
public record JumpAhead(Jump jump) {
  private static final String KEY = "clock-jump-ahead";

  public static JumpAhead of(EndTime time) {
    return new JumpAhead(time.jumpMicros() > 0 ? time.jump() : Jump.NONE);
  }

  public static JumpAhead in(Map<String, String> settings) {
    String[] parts = settings.getOrDefault(KEY, "0 0").split(" ", 3);
    long backMicros = parts.length > 2 ? Long.parseLong(parts[2]) : 0;
    return new JumpAhead(new Jump(Long.parseLong(parts[0]), Long.parseLong(parts[1]), backMicros));
  }

  /**
   * The setting follows the jump's own entry. Until it does, all of the jump counts as seen, and an
   * earlier step back stands.
   */
  public static Jump logged(long loggedMicros, Map<String, String> settings) {
    if (loggedMicros <= 0) {
      return new Jump(loggedMicros, 0, 0);
    }
    Jump kept = in(settings).jump;
    return kept.micros() == loggedMicros
        ? kept
        : new Jump(
            loggedMicros, 0, Math.max(kept.backMicros(), -StepBack.in(settings).jumpMicros()));
  }

  public Request asRequest() {
    String value = jump.micros() + " " + jump.silenceMicros() + " " + jump.backMicros();
    Request.Builder request = Request.newBuilder();
    request.getSettingBuilder().setKey(KEY).setValue(jump.micros() == 0 ? "" : value);
    return request.build();
  }
}
