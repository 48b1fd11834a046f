package io.fenceline.kafka;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.fenceline.base.KeyRingFile;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Seals one partition's {@link SpareCopies} for a consumer that has no key ring. It is the end of
 * the metadata of the group's offset, where the next owner finds it. Only records that are readable
 * in their topic are sealed, so it opens nothing that a ring protects.
 */
record GroupKey(String secret) {
  private static final String PREFIX = "fenceline-key v1 ";
  private static final Pattern METADATA = Pattern.compile(" ?" + PREFIX + "([0-9a-f]{64})$");
  private static final int BYTES = 32;

  static GroupKey random() {
    byte[] secret = new byte[BYTES];
    new SecureRandom().nextBytes(secret);
    return new GroupKey(HexFormat.of().formatHex(secret));
  }

  static @Nullable GroupKey in(@Nullable OffsetAndMetadata committed) {
    Matcher fields = METADATA.matcher(committed == null ? "" : committed.metadata());
    return fields.find() ? new GroupKey(fields.group(1)) : null;
  }

  /** The rest of the commit's metadata. */
  static String metadataBefore(OffsetAndMetadata committed) {
    return METADATA.matcher(committed.metadata()).replaceFirst("");
  }

  /** As with a {@link KeptSummary}, there is no room for metadata of the application's. */
  OffsetAndMetadata addTo(OffsetAndMetadata commit) {
    boolean isOurs = KeptSummary.isIn(commit) || SetAside.isNotedIn(commit);
    return new Unlogged(commit, (isOurs ? commit.metadata() + " " : "") + PREFIX + secret);
  }

  KeyRingFile.Key asKey() {
    return KeyRingFile.Key.permanent(HexFormat.of().parseHex(secret));
  }

  /** It is no secret. */
  byte[] id() {
    return toString().getBytes(US_ASCII);
  }

  @Override
  public String toString() {
    return asKey().toString();
  }

  /** Kafka's client and Spring both log a commit that fails. */
  private static final class Unlogged extends OffsetAndMetadata {
    Unlogged(OffsetAndMetadata commit, String metadata) {
      super(commit.offset(), commit.leaderEpoch(), metadata);
    }

    @Override
    public String toString() {
      return "offset " + offset();
    }
  }
}
