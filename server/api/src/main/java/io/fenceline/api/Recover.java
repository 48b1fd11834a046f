package io.fenceline.api;

import io.fenceline.log.ArchiveList;
import io.fenceline.log.CredentialRecord;
import io.fenceline.log.LostLog;
import io.fenceline.protocol.Credential;
import io.fenceline.protocol.pb.RecoveryState;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Founds a cluster again with its grants held, where a {@link Restore} would end them. The keys are
 * replaced in the same way, which also keeps the lost log from every host that moves over.
 *
 * @param hosts those in the recovered registry
 * @param records the hosts' credentials that the recovered state had a record of
 * @param withdrawn the ids of the credentials that the recovered state had withdrawn
 */
public record Recover(
    Restore restore,
    RecoveryState state,
    List<String> hosts,
    List<CredentialRecord> records,
    Set<String> withdrawn) {
  /**
   * Changes nothing in the cluster's directory unless the source can be recovered. The caller
   * issues the fleet again, and then calls {@link ClusterFiles#finishRefounding}.
   *
   * @param off the operator's word that the lost log was off by then
   */
  public static Recover run(ClusterFiles files, Path source, Instant off) throws IOException {
    try (Remains remains = Remains.check(files, source);
        LostLog lost = remains.open()) {
      refuseWithdrawnNodes(files, lost.withdrawn());
      RecoveryState state;
      try {
        state = lost.prepareRecovery(ChronoUnit.MICROS.between(Instant.EPOCH, off));
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException("cannot recover " + source + ": " + e.getMessage(), e);
      }
      ArchiveList archive = remains.archiveOf(lost);
      Path replaced = files.refound();
      lost.signRecovery(files.authority().signRecovery(state.getStatement(), lost.firstCluster()));
      Restore restore = Restore.install(files, lost.save(), replaced, archive, lost.dropped());
      return new Recover(
          restore, state, lost.registeredHosts(), lost.hostRecords(), lost.withdrawn());
    }
  }

  /** To leave one out unasked would change the log's majority. */
  private static void refuseWithdrawnNodes(ClusterFiles files, Set<String> withdrawn)
      throws IOException {
    for (ServerConfig node : files.configs()) {
      if (holdsOneOf(node.keys(), withdrawn)) {
        throw new IllegalArgumentException(
            "the credential of %s was withdrawn. Move %s away, and add a node in its place after the recovery"
                .formatted(node.name(), files.nodeDirectory(node.name())));
      }
    }
  }

  /** Whether the directory has a credential with one of those ids. */
  public static boolean holdsOneOf(Path directory, Set<String> ids) {
    return idIn(directory).filter(ids::contains).isPresent();
  }

  /** The id of the directory's credential, if it has a whole one. */
  public static Optional<String> idIn(Path directory) {
    try {
      return Optional.of(Credential.idIn(directory));
    } catch (IOException halfWrittenOrMovedAway) {
      return Optional.empty();
    }
  }
}
