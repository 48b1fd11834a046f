package io.fenceline.client;

import static io.fenceline.client.Problem.Kind.INVALID;
import static io.fenceline.client.Problem.Kind.TOO_LARGE;

import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Single revokes that travel as one line of a call stream. Each keeps its own key, outcome and
 * receipt.
 */
final class RevokeGroupCall implements Call {
  private final List<SingleRevoke> revokes;
  private final int bodyBytes;

  /** Groups are joined one by one, so only the last of those is encoded. */
  private final Supplier<Exchange> whole;

  private RevokeGroupCall(List<SingleRevoke> revokes, int bodyBytes, Supplier<Exchange> whole) {
    this.revokes = revokes;
    this.bodyBytes = bodyBytes;
    this.whole = whole;
  }

  /** Sends the revokes, in as many groups as the limit on a line's size makes necessary. */
  static void submit(Lane lane, List<SingleRevoke> revokes) {
    if (revokes.isEmpty()) {
      return;
    }
    Exchange exchange = encode(revokes);
    if (exchange.line() != null) {
      lane.submit(
          new RevokeGroupCall(revokes, exchange.body().length(), () -> exchange), Route.HEALTHY);
    } else if (revokes.size() == 1) {
      lane.submit(revokes.get(0).alone(), Route.HEALTHY);
    } else {
      submit(lane, revokes.subList(0, revokes.size() / 2));
      submit(lane, revokes.subList(revokes.size() / 2, revokes.size()));
    }
  }

  private static Exchange encode(List<SingleRevoke> revokes) {
    return Exchange.post("/v1/calls", Bodies.group(revokes))
        .asLine(ApiProtocol.CALL_REVOKES, Exchange.weightOfGroup(revokes.size()));
  }

  @Override
  public Attempt next() {
    return new Attempt(whole.get(), new Reader(revokes));
  }

  /** Revokes that come one by one in an outage would otherwise leave it as so many calls. */
  @Override
  public @Nullable Call with(Call next) {
    if (next instanceof RevokeGroupCall other
        && revokes.size() + other.revokes.size() <= ApiProtocol.MAX_GROUP
        && bodyBytes + other.bodyBytes <= ApiProtocol.MAX_SMALL_BODY_BYTES
        && !isAccepted()
        && !other.isAccepted()
        && !other.finished()) {
      List<SingleRevoke> both = new ArrayList<>(revokes);
      both.addAll(other.revokes);
      return new RevokeGroupCall(both, bodyBytes + other.bodyBytes, () -> encode(both));
    }
    return null;
  }

  /** One bad revoke must not fail its neighbours, and accepted ones only wait again. */
  @Override
  public List<Call> parts(@Nullable Problem refusal) {
    boolean apart = refusal == null ? isAccepted() : refusal.is(INVALID) || refusal.is(TOO_LARGE);
    List<SingleRevoke> left =
        revokes.stream().filter(revoke -> apart && !revoke.revocation().isSettled()).toList();
    return !left.isEmpty() && left.stream().allMatch(SingleRevoke::isAccepted)
        ? List.of(new ReceiptsCall(left))
        : left.stream().map(SingleRevoke::alone).toList();
  }

  @Override
  public boolean isAccepted() {
    return revokes.stream().anyMatch(SingleRevoke::isAccepted);
  }

  /** Reads one attempt's lines: every revoke's outcome, and then receipts as they complete. */
  private static final class Reader implements Consumer<byte[]> {
    private final List<SingleRevoke> sent;

    /** A key that is used twice gives two revokes one receipt. */
    private final Map<Long, List<SingleRevoke>> byReceipt = new HashMap<>();

    private boolean answered;

    Reader(List<SingleRevoke> sent) {
      this.sent = sent;
    }

    @Override
    public void accept(byte[] line) {
      if (answered) {
        ApiProtocol.decode(line, GroupReplies.Receipts.class)
            .each(this::target)
            .forEach(this::completed);
        return;
      }
      answered = true;
      List<GroupReplies.Outcome> outcomes =
          ApiProtocol.decode(line, GroupReplies.Outcomes.class).each(this::targetAt);
      if (outcomes.size() != sent.size()) {
        throw new IllegalArgumentException("the node answered another number of revokes");
      }
      for (int i = 0; i < sent.size(); i++) {
        settle(sent.get(i), outcomes.get(i));
      }
    }

    private Target targetAt(int place) {
      if (place >= sent.size()) {
        throw new IllegalArgumentException("the node answered more revokes than were sent");
      }
      return sent.get(place).target();
    }

    private Target target(long id) {
      List<SingleRevoke> revokes = byReceipt.get(id);
      if (revokes == null) {
        throw new IllegalArgumentException("the node sent a receipt that it had not announced");
      }
      return revokes.get(0).target();
    }

    private void settle(SingleRevoke revoke, GroupReplies.Outcome outcome) {
      Accepted accepted = outcome.accepted();
      if (accepted != null) {
        byReceipt.computeIfAbsent(accepted.first(), id -> new ArrayList<>(1)).add(revoke);
        revoke.revocation().accepted().complete(accepted);
      } else if (outcome.problem() != null) {
        revoke.revocation().fail(new FencelineException(outcome.problem()));
      } else {
        throw new IllegalArgumentException("the node gave a revoke no outcome");
      }
    }

    private void completed(Receipt receipt) {
      for (SingleRevoke revoke : byReceipt.getOrDefault(receipt.id(), List.of())) {
        revoke.revocation().complete().complete(receipt);
      }
    }
  }

  @Override
  public boolean finished() {
    for (SingleRevoke revoke : revokes) {
      if (!revoke.revocation().isSettled()) {
        return false;
      }
    }
    return true;
  }

  @Override
  public int bodyBytes() {
    return bodyBytes;
  }

  @Override
  public boolean isAlwaysALine() {
    return true;
  }

  @Override
  public Kind kind() {
    return Kind.REVOKE;
  }

  @Override
  public void fail(RuntimeException cause) {
    revokes.forEach(revoke -> revoke.revocation().fail(cause));
  }

  @Override
  public void giveUp(String why) {
    revokes.forEach(revoke -> revoke.revocation().giveUp(why));
  }
}
