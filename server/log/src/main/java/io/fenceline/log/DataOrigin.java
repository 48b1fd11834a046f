package io.fenceline.log;

import com.google.protobuf.InvalidProtocolBufferException;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.Credential;
import io.fenceline.protocol.pb.LogEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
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
        noteSetting(entry.getRequest().getRequest().getSetting().getKey());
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
   * Refuses data that cannot be the claimant's. A cluster keeps its records of credentials under
   * its authority, and inherits those of one more with each restore.
   *
   * @param ledger as the latest snapshot has it
   */
  void check(Ledger ledger) throws IOException {
    if (claimant == null) {
      return;
    }
    ledger.settings().keySet().forEach(this::noteSetting);
    if (authorities.size() > ledger.restores()
        && !authorities.contains(CredentialRecords.authorityOf(claimant))) {
      throw new IOException(
          "the data of %s belongs to another cluster than its keys, or is from before a restore; give the node its own data, or none"
              .formatted(claimant.name()));
    }
  }

  private void noteSetting(String key) {
    CredentialRecords.authorityIn(key).ifPresent(authorities::add);
  }
}
