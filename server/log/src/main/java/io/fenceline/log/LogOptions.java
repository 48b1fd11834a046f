package io.fenceline.log;

import io.fenceline.base.LeaseTerms;
import io.fenceline.history.History;
import io.fenceline.raft.RaftOptions;
import io.fenceline.receipt.Signer;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * How to run a log node.
 *
 * @param directory the node's working state, which it rebuilds at each start. It must be on the
 *     same file system as the Raft directory, since snapshots are made of hard links.
 * @param unclaimed whether it has a log that may be of another authority than its credential's
 * @param raft the node sets its {@code withdrawn} and {@code onFatal}
 * @param agentAddress where to listen for agents, as {@code host:port}
 * @param terms used only if this node founds the cluster
 * @param signer for the checkpoints that other nodes ask it to sign
 * @param publicKey the cluster's, by which its backups are told from another's
 * @param onFatal told, once, why the node has stopped. The owner should then close it.
 */
public record LogOptions(
    Path directory,
    boolean unclaimed,
    RaftOptions.Builder raft,
    String agentAddress,
    LeaseTerms terms,
    Signer signer,
    String publicKey,
    MeterRegistry meters,
    StandIn standIn,
    Consumer<Throwable> onFatal) {
  /** Serves the API, until its result is closed, for a node whose start is held up. */
  public interface StandIn {
    Closeable serve(Service service, History history) throws IOException;
  }
}
