package io.fenceline.kafka;

import static org.apache.kafka.clients.consumer.ConsumerConfig.AUTO_OFFSET_RESET_CONFIG;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** What a consumer of patients' jobs must have before it takes one, or else it could lose some. */
public final class Safeguards {
  private Safeguards() {}

  /**
   * The {@code auto.offset.reset} to use. A group with no offset may have lost it with its topic,
   * and cannot tell that from being new.
   *
   * @param asked null if it is not set
   * @throws IllegalArgumentException if such a group would skip jobs
   */
  public static String resetFor(@Nullable Object asked) {
    String reset = asked == null ? "earliest" : asked.toString().strip().toLowerCase(Locale.ROOT);
    if (!reset.equals("earliest") && !reset.equals("none")) {
      throw new IllegalArgumentException(
          "%s=%s would skip jobs if the group lost its offsets, as when a topic is made again. Remove it, and start a new group at the end with kafka-consumer-groups.sh --reset-offsets --to-latest."
              .formatted(AUTO_OFFSET_RESET_CONFIG, asked));
    }
    return reset;
  }
}
