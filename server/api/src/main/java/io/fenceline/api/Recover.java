package io.fenceline.api;

import io.fenceline.log.LostLog;
import io.fenceline.protocol.pb.RecoveryState;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;

/**
 * Founds a cluster again with its grants held, where a {@link Restore} would end them. The keys are
 * replaced in the same way, which also keeps the lost log from every host that moves over.
 *
 * @param hosts those in the recovered registry
 */
public record Recover(Restore restore, RecoveryState state, List<String> hosts) {
  /**
   * Changes nothing in the cluster's directory unless the source can be recovered.
   *
   * @param off the operator's word that the lost log was off by then
   */
  public static Recover run(ClusterFiles files, Path source, Instant off) throws IOException {
    try (Remains remains = Remains.check(files, source);
        LostLog lost = remains.open()) {
      RecoveryState state;
      try {
        state = lost.prepareRecovery(ChronoUnit.MICROS.between(Instant.EPOCH, off));
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException("cannot recover " + source + ": " + e.getMessage(), e);
      }
      Path replaced = files.refound();
      lost.signRecovery(files.authority().signRecovery(state.getStatement(), lost.firstCluster()));
      return new Recover(Restore.install(files, lost.save(), replaced), state, lost.hosts());
    }
  }
}
