package io.fenceline.api.endpoint;

import static io.fenceline.client.Problem.Kind.INVALID;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fenceline.api.Role;
import io.fenceline.api.http.Access;
import io.fenceline.api.http.ApiCall;
import io.fenceline.api.http.ApiMeters;
import io.fenceline.api.http.Endpoint;
import io.fenceline.api.http.Reply;
import io.fenceline.api.http.RequestKind;
import io.fenceline.client.ApiProtocol;
import io.fenceline.client.FencelineException;
import io.fenceline.client.GroupReplies;
import io.fenceline.history.History;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.RevokeGroup;
import io.fenceline.protocol.pb.RevokeRequest;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import io.vertx.core.Future;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Single revokes that come as one line of a call stream. They share that line's log entry, wait and
 * replies, but each has its own key, outcome and receipt.
 */
public record RevokeGroupEndpoint(
    LogClient log, HistoryReader receipts, Access access, ApiMeters meters) {
  /** A revoke's objects, from its request to its receipt. */
  private static final int BYTES_PER_REVOKE = 512;

  public Endpoint endpoint() {
    return Endpoint.of(
        "POST /v1/revokes?wait", Set.of(Role.REVOKE), RequestKind.REVOKE, this::revoke);
  }

  /** For a caller whose group was accepted, and whose call has since ended or moved. */
  public Endpoint waits() {
    return Endpoint.of(
        "GET /v1/receipts/{id}?wait", Set.of(Role.REVOKE), RequestKind.REVOKE, this::waitAgain);
  }

  private Future<Reply> waitAgain(ApiCall call) {
    return call.body()
        .compose(body -> {
          Wait wait = new Wait(this, call);
          RequestReader.ids(body).forEach(id -> wait.add(id, true, 0));
          call.become(RequestKind.WAIT);
          call.countAs(wait.open.size());
          if (!call.tryToHold((long) BYTES_PER_REVOKE * wait.open.size())) {
            throw call.noMemory();
          }
          return receipts
              .allExist(call, wait.open.first(), wait.open.last())
              .compose(_ -> wait.resume());
        });
  }

  private Future<Reply> revoke(ApiCall call) {
    return call.body()
        .compose(body -> {
          List<RevokeRequest> revokes = RequestReader.group(body);
          call.countAsGroupOf(revokes.size());
          if (!call.tryToHold((long) BYTES_PER_REVOKE * revokes.size())) {
            throw call.noMemory();
          }
          // One that is forbidden must not take the others of its group with it.
          RevokeGroup.Builder group = RevokeGroup.newBuilder().setRequester(call.token().name());
          revokes.stream()
              .filter(revoke -> RevokeEndpoints.refusal(call, revoke.getTargets(0)) == null)
              .forEach(group::addRevokes);
          Future<Answer> answered =
              group.getRevokesCount() == 0
                  ? Future.succeededFuture(Answer.getDefaultInstance())
                  : log.submit(call, Request.newBuilder().setGroup(group));
          return answered.compose(answer -> accepted(call, revokes, answer));
        });
  }

  private Future<Reply> accepted(ApiCall call, List<RevokeRequest> revokes, Answer whole) {
    Iterator<Answer> answers = whole.getEachList().iterator();
    List<GroupReplies.Outcome> outcomes = new ArrayList<>(revokes.size());
    boolean minimal =
        call.transport().header(ApiProtocol.PREFER).orElse("").equals(ApiProtocol.MINIMAL);
    Wait wait = new Wait(this, call);
    long elapsedNanos = call.elapsedNanos();
    for (int i = 0; i < revokes.size(); i++) {
      FencelineException forbidden = RevokeEndpoints.refusal(call, revokes.get(i).getTargets(0));
      if (forbidden != null) {
        access.log().failed(endpoint(), call.token(), forbidden);
        outcomes.add(new GroupReplies.Outcome(null, forbidden.problem()));
        continue;
      }
      Answer answer = answers.next();
      if (answer.hasRejection()) {
        outcomes.add(
            new GroupReplies.Outcome(null, LogClient.refusal(answer.getRejection()).problem()));
      } else {
        outcomes.add(
            new GroupReplies.Outcome(
                RevokeReplies.accepted(answer, revokes.get(i).getTargetsList()), null));
        wait.add(answer.getFirstPosition(), answer.getRepeated(), elapsedNanos);
        if (minimal) {
          wait.asked.putIfAbsent(
              answer.getFirstPosition(), RevokeReplies.named(revokes.get(i).getTargets(0)));
        }
      }
    }
    GroupReplies.Outcomes line = new GroupReplies.Outcomes(outcomes);
    call.transport().sendAhead(ApiProtocol.LINE_ACCEPTED, minimal ? line.shortened() : line);
    return wait.start(whole.getEvent());
  }

  /** Sends a group's receipts as they complete, since an open effect holds back only its own. */
  private static final class Wait {
    private final RevokeGroupEndpoint api;
    private final ApiCall call;
    private final History history;
    private final SortedSet<Long> open = new TreeSet<>();
    private final Set<Long> repeated = new HashSet<>();

    /** The targets that need not be named again. */
    private final Map<Long, Target> asked = new HashMap<>();

    private long endNanos;

    /** Whether the caller has named the ids, which may then be anyone's. */
    private boolean resumed;

    Wait(RevokeGroupEndpoint api, ApiCall call) {
      this.api = api;
      this.call = call;
      this.history = api.receipts.history();
    }

    void add(long id, boolean isRepeat, long elapsedNanos) {
      if (open.add(id) && isRepeat) {
        repeated.add(id);
      }
      if (!isRepeat) {
        api.meters.accepted(1, elapsedNanos);
      }
    }

    /** If too many are waiting, the revokes still stand, and the caller asks again. */
    Future<Reply> start(long event) {
      int waitMillis = call.tryToWait(open.size()) ? call.parameters().waitMillis() : 0;
      endNanos = System.nanoTime() + MILLISECONDS.toNanos(waitMillis);
      return api.receipts.heldIfRepeated(call, !repeated.isEmpty(), event).compose(_ -> next());
    }

    Future<Reply> resume() {
      resumed = true;
      endNanos = System.nanoTime() + MILLISECONDS.toNanos(call.parameters().waitMillis());
      return next();
    }

    private Future<Reply> next() {
      if (open.isEmpty()) {
        return Future.succeededFuture(Reply.json(new GroupReplies.Receipts(List.of())));
      }
      int leftMillis = (int) Math.max(0, NANOSECONDS.toMillis(endNanos - System.nanoTime()));
      CompletableFuture<Void> progress = history.anyCompletion(open);
      return HistoryReader.within(call, leftMillis, progress)
          .compose(came -> {
            progress.cancel(false);
            return call.paced(() -> read().compose(complete -> send(complete, came)));
          });
    }

    /** A new receipt is in memory, but a repeated key may name one of any age. */
    private Future<List<Receipt>> read() {
      return repeated.isEmpty()
          ? Future.succeededFuture(history.complete(open))
          : call.offload(api.receipts.workers(), () -> history.complete(open));
    }

    /** Who may see the names on a hold's receipts is decided for each by itself. */
    private void checkReader(Receipt receipt) {
      ReceiptEndpoints.checkReader(call.token(), receipt);
      if (receipt.hold() != null) {
        throw INVALID.because("receipt " + receipt.id() + " concerns a hold, so ask for it alone");
      }
    }

    private Future<Reply> send(List<Receipt> complete, boolean waitOn) {
      long elapsedNanos = call.elapsedNanos();
      for (Receipt receipt : complete) {
        if (resumed) {
          checkReader(receipt);
        }
        open.remove(receipt.id());
        if (!repeated.remove(receipt.id())) {
          api.meters.completed(receipt.id(), elapsedNanos);
        }
      }
      GroupReplies.Receipts line = GroupReplies.Receipts.of(complete, asked::get);
      if (open.isEmpty() || !waitOn) {
        return Future.succeededFuture(Reply.json(line));
      }
      return api.access
          .confirm(call)
          .compose(_ -> {
            call.transport().sendAhead(ApiProtocol.LINE_RECEIPTS, line);
            return next();
          });
    }
  }
}
