package io.fenceline.log.intake;

import io.fenceline.log.ledger.Requests;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.OrderedRequest;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.Target;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives the single grants of one beat one log entry, and passes all else to a {@link
 * RevokeGatherer}. An entry costs every node about as much as the grant in it, and a grant between
 * two revokes would also keep those from sharing theirs.
 *
 * <p>Invariant: requests reach the log in the order in which they came, except that a revoke may
 * pass the grants of other patients. No two grants of an entry are of one patient.
 */
public final class GrantGatherer {
  private record Member(Request request, Consumer<@Nullable Answer> then) {}

  private final BiConsumer<OrderedRequest.Builder, Consumer<@Nullable Answer>> order;
  private final RevokeGatherer revokes;
  private final Map<String, Member> byPatient = new LinkedHashMap<>();
  private int gatheredWeight;

  /** Takes what puts requests into the log, and gives their answer, or null if it was abandoned. */
  public GrantGatherer(BiConsumer<OrderedRequest.Builder, Consumer<@Nullable Answer>> order) {
    this.order = order;
    revokes = new RevokeGatherer(this::orderAlone);
  }

  /** Has a request ordered, at the latest by the next {@link #flush}. */
  public void add(Request request, int weight, Consumer<@Nullable Answer> then) {
    if (request.getGrant().getItemsCount() != 1) {
      if (!byPatient.isEmpty() && !mayPass(request)) {
        flush();
      }
      revokes.add(request, weight, then);
      return;
    }
    String patient = request.getGrant().getItems(0).getTarget().getPatient();
    if (byPatient.containsKey(patient) || gatheredWeight + weight > RevokeGatherer.MAX_WEIGHT) {
      flush();
    }
    byPatient.put(patient, new Member(request, then));
    gatheredWeight += weight - RequestWeigher.ENTRY_WEIGHT;
  }

  private boolean mayPass(Request request) {
    return Requests.revokes(request)
        && Requests.targets(request).stream()
            .map(Target::getPatient)
            .noneMatch(patient -> patient.isEmpty() || byPatient.containsKey(patient));
  }

  public void flush() {
    revokes.flush();
    if (byPatient.isEmpty()) {
      return;
    }
    List<Member> members = List.copyOf(byPatient.values());
    byPatient.clear();
    gatheredWeight = 0;
    if (members.size() == 1) {
      orderAlone(members.getFirst().request, members.getFirst().then);
      return;
    }
    OrderedRequest.Builder entry = OrderedRequest.newBuilder();
    members.forEach(member -> entry.addGrants(member.request));
    order.accept(
        entry,
        whole -> {
          for (int i = 0; i < members.size(); i++) {
            members.get(i).then.accept(whole == null ? null : share(whole, i));
          }
        });
  }

  private void orderAlone(Request request, Consumer<@Nullable Answer> then) {
    order.accept(OrderedRequest.newBuilder().setRequest(request), then);
  }

  private static Answer share(Answer whole, int member) {
    return whole.getEach(member).toBuilder()
        .setEvent(whole.getEvent())
        .setIndex(whole.getIndex())
        .build();
  }
}
