package io.fenceline.log.intake;

import io.fenceline.log.Limits;
import io.fenceline.log.ledger.Footprints;
import io.fenceline.log.ledger.Footprints.Footprint;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.RequestCosts;
import io.fenceline.log.ledger.Requests;
import io.fenceline.protocol.pb.Call;
import io.fenceline.protocol.pb.GrantRequest;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.Reply;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.Target;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Weighs each request on its way to the {@link Intake}, and refuses one that is too heavy for any
 * node to apply at once. The unit is the time and memory that an ordinary item takes. A request
 * weighs as much as its items, its bytes or the grants that it goes through, whichever is most.
 */
public final class RequestWeigher {
  /** What an entry costs beside its items. */
  static final int ENTRY_WEIGHT = 10;

  private static final int BYTES_PER_ITEM = 256;

  private final RequestCosts costs;
  private final Footprints footprints;
  private final Intake intake;
  private final NewApps newApps;

  /** Such a request has taken effect, and so is never refused as too heavy. */
  private final Predicate<Request> isRepeat;

  /** What unanswered grant requests may add to patients' rows, which the ledger does not show. */
  private final Map<String, Integer> growing = new HashMap<>();

  public RequestWeigher(Ledger ledger, Intake intake, LongSupplier micros) {
    this.isRepeat = ledger::isRepeat;
    this.costs = ledger.loads();
    this.footprints = new Footprints(ledger);
    this.newApps =
        new NewApps(
            app -> ledger.apps().isNumbered(app),
            () -> ledger.apps().room(),
            (token, since) -> ledger.apps().namedBy(token, since),
            micros);
    this.intake = intake;
  }

  public void offer(Call call, Consumer<Reply> reply, long nowNanos) {
    Request request = call.getRequest();
    String caller = call.getToken();
    Footprint footprint = footprints.of(request);
    List<Target> targets = footprint.targets();
    Rejection excess = RequestCosts.excess(costs.of(targets, Map.of()));
    if (excess != null && !isRepeat.test(request)) {
      reply.accept(Reply.newBuilder().setRejection(excess).build());
      return;
    }
    long load = Math.min(costs.of(targets, growing), Limits.REQUEST_LOAD);
    long effort = load == 0 ? 0 : Math.min(costs.effortOf(targets, growing), 2 * load);
    Consumer<Reply> answer = reply;
    if (request.hasGrant()) {
      answer = newApps.admit(request.getGrant(), caller, reply, nowNanos);
      if (answer == null) {
        return;
      }
      answer = growingUntil(request.getGrant(), answer);
    } else if (request.getLookup().hasTrial()) {
      answer = newApps.admit(Requests.tried(request).getGrant(), caller, reply, nowNanos);
      if (answer == null) {
        return;
      }
    }
    intake.offer(
        new PendingRequest(withNamer(call), weigh(request, footprint, effort), answer, nowNanos));
  }

  private Call withNamer(Call call) {
    if (!newApps.namesAny(call.getRequest().getGrant())) {
      return call;
    }
    Call.Builder named = call.toBuilder();
    named.getRequestBuilder().getGrantBuilder().setNamer(call.getToken());
    return named.build();
  }

  private static int weigh(Request request, Footprint footprint, long effort) {
    int named = footprint.targets().size() + footprint.rows();
    int items = Math.max(named, (int) effort / RequestCosts.OF_AN_ITEM);
    // No page weighs more than the largest request.
    long bytes =
        Math.max(request.getSerializedSize(), Math.min(footprint.bytes(), Limits.REQUEST_BYTES));
    return ENTRY_WEIGHT + Math.max(items, (int) bytes / BYTES_PER_ITEM);
  }

  private Consumer<Reply> growingUntil(GrantRequest request, Consumer<Reply> reply) {
    Map<String, Integer> growth = Map.copyOf(RequestCosts.growth(request));
    growth.forEach(this::grow);
    return answer -> {
      growth.forEach((patient, load) -> grow(patient, -load));
      reply.accept(answer);
    };
  }

  private void grow(String patient, int load) {
    growing.merge(patient, load, (sum, change) -> sum + change == 0 ? null : sum + change);
  }
}
