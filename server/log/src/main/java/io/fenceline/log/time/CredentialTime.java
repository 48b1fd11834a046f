package io.fenceline.log.time;

import io.fenceline.protocol.pb.LogTime;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/**
 * The time by which credentials end, in whole seconds.
 *
 * @param agreed the majority's clock, as far as the log's measurement allows. A step ahead of
 *     running nodes thus locks nobody out, and a step back revives nothing.
 * @param wall the majority's clock, or {@code agreed} if that is later
 * @param trustedMicros changes when an operator confirms the time, which alone sets it back
 */
public record CredentialTime(Instant agreed, Instant wall, long trustedMicros) {
  public static CredentialTime of(LogTime now, @Nullable CredentialTime before) {
    long micros = Math.clamp(now.getWallMicros(), now.getLeastMicros(), now.getMostMicros());
    if (before != null && before.trustedMicros == now.getTrustedMicros()) {
      // The measurement follows a step of under a minute.
      long reached = ChronoUnit.MICROS.between(Instant.EPOCH, before.agreed);
      micros = LogClock.isNear(reached, micros) ? Math.max(reached, micros) : micros;
    }
    return new CredentialTime(
        second(micros), second(Math.max(micros, now.getWallMicros())), now.getTrustedMicros());
  }

  private static Instant second(long micros) {
    return Instant.ofEpochSecond(micros / 1_000_000);
  }
}
