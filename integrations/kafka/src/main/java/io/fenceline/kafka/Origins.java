package io.fenceline.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Makes an offset count only in the topic that it came from. A broker stores a commit under its
 * topic's name, even if the topic has been made again since those records were fetched. So each
 * commit's metadata begins with the {@linkplain Places place} that they were fetched from.
 *
 * <p>Mirrors and tools copy metadata to offsets that they have worked out themselves. So the tag
 * also has a digest of where it was committed, and says nothing anywhere else.
 * verification/models/origin.pml checks the rule.
 */
final class Origins {
  private static final Pattern TAG =
      Pattern.compile("fenceline-topic v1 ([0-9a-f]{1,8}) ([0-9a-f-]{36}) ");

  /** A broker's default for offset.metadata.max.bytes. Fenceline's own notes leave room. */
  private static final int MAX_METADATA = 4_096;

  /** Names the cluster, the group and the partition. */
  private final Function<TopicPartition, String> home;

  /** It outlasts a partition's leaving, as the owner's commits may. */
  private final Map<TopicPartition, UUID> fetchedFrom = new HashMap<>();

  Origins(Function<TopicPartition, String> home) {
    this.home = home;
  }

  /** Call before the first fetch. Returns whether earlier ones were from another topic. */
  boolean fetchFrom(TopicPartition partition, UUID place) {
    UUID before = fetchedFrom.put(partition, place);
    return before != null && !before.equals(place);
  }

  OffsetAndMetadata tagged(TopicPartition partition, OffsetAndMetadata offset) {
    UUID place = fetchedFrom.get(partition);
    if (place == null) {
      return offset;
    }
    String metadata =
        "fenceline-topic v1 %s %s %s"
            .formatted(digest(partition, offset), place, untagged(offset).metadata());
    if (metadata.length() > MAX_METADATA && offset.metadata().length() <= MAX_METADATA) {
      throw new IllegalArgumentException(
          "keep a commit's metadata to 4,000 characters, since it must also name its topic");
    }
    return new OffsetAndMetadata(offset.offset(), offset.leaderEpoch(), metadata);
  }

  /** Whether this group committed that offset here, for an earlier topic of the same name. */
  boolean isOfEarlierTopic(TopicPartition partition, OffsetAndMetadata committed, UUID place) {
    Matcher tag = TAG.matcher(committed.metadata());
    return isFromElsewhere(committed, place)
        && tag.lookingAt()
        && tag.group(1).equals(digest(partition, committed));
  }

  /**
   * The group's offset as the consumer's owner is to see it. An earlier topic's shows as 0, since
   * the owner may seek to it, or commit it again under the present topic's name.
   */
  OffsetAndMetadata shown(TopicPartition partition, OffsetAndMetadata committed) {
    UUID place = fetchedFrom.get(partition);
    return place != null && isOfEarlierTopic(partition, committed, place)
        ? new OffsetAndMetadata(0)
        : untagged(committed);
  }

  Map<TopicPartition, @Nullable OffsetAndMetadata> shown(
      Map<TopicPartition, ? extends @Nullable OffsetAndMetadata> committed) {
    Map<TopicPartition, @Nullable OffsetAndMetadata> plain = new HashMap<>();
    committed.forEach((at, offset) -> plain.put(at, offset == null ? null : shown(at, offset)));
    return plain;
  }

  /** Whether it came from another place, be it an earlier topic or a mirror's source. */
  static boolean isFromElsewhere(OffsetAndMetadata committed, UUID place) {
    Matcher tag = TAG.matcher(committed.metadata());
    return tag.lookingAt() && !tag.group(2).equals(place.toString());
  }

  /** As it was before {@link #tagged}. */
  static OffsetAndMetadata untagged(OffsetAndMetadata committed) {
    Matcher tag = TAG.matcher(committed.metadata());
    return tag.lookingAt()
        ? new OffsetAndMetadata(
            committed.offset(), committed.leaderEpoch(), committed.metadata().substring(tag.end()))
        : committed;
  }

  static Map<TopicPartition, OffsetAndMetadata> untagged(
      Map<TopicPartition, OffsetAndMetadata> committed) {
    Map<TopicPartition, OffsetAndMetadata> plain = new HashMap<>(committed);
    plain.replaceAll((at, offset) -> untagged(offset));
    return plain;
  }

  private String digest(TopicPartition partition, OffsetAndMetadata offset) {
    var digest = new CRC32C();
    digest.update((home.apply(partition) + "@" + offset.offset()).getBytes(UTF_8));
    return Long.toHexString(digest.getValue());
  }
}
