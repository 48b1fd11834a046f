package io.fenceline.log;

import com.google.common.collect.Comparators;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.Credential;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.SettingRequest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells whose data a node has found on its disk. The log is replayed only once there is a leader,
 * which is too late, so its entries are read here as they are found.
 */
final class DataOrigin {
  /** Foundings, settings and single revokes are smaller. */
  private static final int MAX_ENTRY_BYTES = 2 * Limits.SETTING_BYTES;

  private final @Nullable Credential claimant;
  private final Set<String> authorities = new HashSet<>();

  /** By authority, the latest end of a node's certificate. All last equally long. */
  private final Map<String, Instant> latestEnds = new HashMap<>();

  private long proposedCluster;
  private volatile long cluster;

  /**
   * @param claimant the node's, unless the data is already known to be of its authority
   */
  DataOrigin(@Nullable Credential claimant) {
    this.claimant = claimant;
  }

  /** The starting thread calls this for each entry on the disk, in order. */
  void note(ByteBuffer data) {
    if (data.remaining() > MAX_ENTRY_BYTES) {
      return;
    }
    try {
      LogEntry entry = LogEntry.parseFrom(data.duplicate());
      if (entry.hasFound() && proposedCluster == 0) {
        proposedCluster = entry.getFound().getCluster();
      } else if (entry.hasRequest()) {
        // A founding may never commit, but no leader takes a request before the first one has.
        cluster = proposedCluster;
        SettingRequest setting = entry.getRequest().getRequest().getSetting();
        noteSetting(setting.getKey(), setting.getValue());
      }
    } catch (InvalidProtocolBufferException _) {
      // Such an entry stops the node if it is ever applied.
    }
  }

  /** The id of the cluster that the entries have surely founded, or 0. Any thread may call. */
  long cluster() {
    return cluster;
  }

  /**
   * Refuses data that is not shown to be the claimant's. A cluster keeps its records of credentials
   * under its authority, and inherits those of one more with each restore. The data is that of the
   * authority which issued the latest certificate of a node, provided that no authority is missing.
   *
   * @param ledger as the latest snapshot has it
   */
  void check(Ledger ledger) throws IOException {
    if (claimant == null || (proposedCluster == 0 && ledger.cluster() == 0)) {
      return;
    }
    ledger.settings().forEach(this::noteSetting);
    String own = CredentialRecords.authorityOf(claimant);
    boolean complete = authorities.size() > ledger.restores();
    if (complete && !authorities.contains(own)) {
      throw new IOException(
          "the data of %s belongs to another cluster than its keys, or is from before a restore; give the node its own data, or none"
              .formatted(claimant.name()));
    }
    if (!complete || !isLatest(own)) {
      throw new IOException(
          "nothing shows which cluster the data of %s belongs to. If it is the data that this node last ran with, run 'fenceline node claim --config node.json'. Otherwise start the node with none"
              .formatted(claimant.name()));
    }
  }

  private boolean isLatest(String authority) {
    Instant its = latestEnds.getOrDefault(authority, Instant.MIN);
    return authorities.stream()
        .filter(other -> !other.equals(authority))
        .allMatch(other -> latestEnds.getOrDefault(other, Instant.MAX).isBefore(its));
  }

  private void noteSetting(String key, String value) {
    String authority = CredentialRecords.authorityIn(key).orElse(null);
    if (claimant == null || authority == null || value.isEmpty()) {
      return;
    }
    authorities.add(authority);
    CredentialRecord record = CredentialRecord.parse(key, value);
    if (record.kind().equals(CredentialRecord.NODE)) {
      // Only release 0.1.0 issued certificates with no end.
      latestEnds.merge(
          authority, record.isEndless() ? Instant.MIN : record.ends(), Comparators::max);
    }
  }
}
