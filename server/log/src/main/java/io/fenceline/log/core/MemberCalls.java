package io.fenceline.log.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fenceline.protocol.pb.Reply;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Carries a call that adds or removes a node over a change of leader. */
public final class MemberCalls {
  private static final int TRIES = 100;
  private static final int PAUSE_MILLIS = 100;

  /** A reply carries only the reason's text. The last two are the Raft library's. */
  private static final List<String> BETWEEN_LEADERS =
      List.of(
          Calls.NO_LEADER,
          Calls.LEADER_CHANGING,
          Calls.LEADER_CHANGED,
          "only the leader can change the members",
          ": Not leader",
          ": Leader stepped down.");

  private MemberCalls() {}

  /** Adding a member again changes nothing, so the leader's last word is the answer. */
  public static CompletableFuture<Reply> add(Supplier<CompletableFuture<Reply>> call) {
    return attempt(call, _ -> false, 1);
  }

  /** A member that a retry finds gone was removed by the try whose reply was lost. */
  public static CompletableFuture<Reply> remove(
      String node, boolean wasMember, Supplier<CompletableFuture<Reply>> call) {
    return attempt(call, reason -> wasMember && reason.equals(node + " is not a member"), 1);
  }

  private static CompletableFuture<Reply> attempt(
      Supplier<CompletableFuture<Reply>> call, Predicate<String> alreadyDone, int number) {
    return call.get()
        .thenCompose(reply -> {
          String reason = reply.getRejection().getReason();
          if (number > 1 && alreadyDone.test(reason)) {
            return CompletableFuture.completedFuture(Reply.newBuilder().setDone(true).build());
          }
          if (number == TRIES || BETWEEN_LEADERS.stream().noneMatch(reason::endsWith)) {
            return CompletableFuture.completedFuture(reply);
          }
          return CompletableFuture.completedFuture(number + 1)
              .thenComposeAsync(
                  next -> attempt(call, alreadyDone, next),
                  CompletableFuture.delayedExecutor(PAUSE_MILLIS, MILLISECONDS));
        });
  }
}
