package io.fenceline.log;

import io.fenceline.log.affected.AffectedLists;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.ClusterStatus;
import io.fenceline.protocol.pb.Progress;
import io.fenceline.protocol.pb.Reply;
import io.fenceline.protocol.pb.Request;
import io.fenceline.receipt.Checkpoint;
import io.fenceline.receipt.ListStatement;
import io.fenceline.receipt.Tally;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What any log node offers its API. No method blocks. Futures may complete on the node's core
 * thread, so their callbacks must only hand over.
 */
public interface Service {
  /**
   * Has the leader commit a request, or answer a read linearizably. Always completes normally,
   * within 2 s of going unanswered.
   */
  CompletableFuture<Answer> submit(Request request, Caller caller);

  /** The same for a caller who has not signed in through an issuer. */
  default CompletableFuture<Answer> submit(Request request, String token) {
    return submit(request, new Caller(token));
  }

  /** Completes once {@link #settings} holds all that was committed before now. Fails after 2 s. */
  CompletableFuture<Void> catchUp();

  CompletableFuture<ClusterStatus> status();

  /** Who still holds a revoke's receipt open. Fails if no leader answers. */
  CompletableFuture<Progress> progress(long position);

  /** One answer for each other member, which fails unless it signs within 2 s. None is checked. */
  List<CompletableFuture<Checkpoint.Signed>> askPeersToSign(Checkpoint checkpoint);

  /**
   * The same for the tally of the manifest that was logged as this event. Each member first gathers
   * the bundle itself, and has a minute.
   */
  List<CompletableFuture<Tally.Signed>> askPeersToSign(Tally tally, long event);

  /** The same for a list's statement. Each member first works out the last page itself. */
  default List<CompletableFuture<ListStatement.Signed>> askPeersToSign(
      ListStatement list, ListStatement.@Nullable Signed before) {
    return List.of();
  }

  /** Empty if the node has no ledger to list from. */
  default Optional<AffectedLists> lists() {
    return Optional.empty();
  }

  /** The replicated settings as this node has them now. It is another object after each change. */
  Map<String, String> settings();

  /** How many of the {@link #settings} are not withdrawals, for which there is always room. */
  int limitedSettings();

  /** The node has caught up, and leads or hears from the leader. */
  boolean inTouch();

  /** Whether the node has lately failed to apply, within 2 s, what the leader had. */
  default boolean lags() {
    return false;
  }

  boolean leads();

  /** Says that the receipt of the revoke at this position is leaving, in case it is traced. */
  default void replied(long position) {}

  /**
   * The time by which credentials end, up to a second ago: see {@code CredentialTime}. Empty while
   * the node is not {@link #inTouch}, since it has only its own clock then.
   */
  Optional<Instant> agreedTime();

  /**
   * The same by the wall clocks alone, for the times that outsiders give. After those clocks have
   * stepped ahead, {@link #agreedTime} goes on from before the step. This is never the earlier.
   */
  Optional<Instant> wallTime();

  /** Takes a snapshot on this node and drops the log entries that it covers. */
  CompletableFuture<Void> compact();

  /**
   * Writes a backup on this node that holds every request accepted before the call, and the seal of
   * every revoke in it.
   *
   * @param withArchive whether it also gets copies of the archived files, as far as they fit
   * @return its directory, for the operator to copy away
   */
  CompletableFuture<Path> backUp(boolean withArchive);

  /**
   * Has the leader add a running node that was started to join.
   *
   * @param turn what the caller has set the node's {@link LogNode#MEMBER_TURN} to
   */
  CompletableFuture<Void> addNode(String node, String address, String turn);

  CompletableFuture<Void> removeNode(String node, String turn);

  /** Ends a doubt about the time, unless the reply is a rejection. */
  CompletableFuture<Reply> confirmTime(long trueMicros, Caller caller);
}
