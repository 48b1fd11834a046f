package io.fenceline.log.intake;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.fenceline.log.ledger.Requests;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.OrderedRequest;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has the single grants of one beat share log entries, and passes all else to a {@link
 * RevokeGatherer}. An entry costs every node about as much as the grant in it, and a grant between
 * two revokes would also keep those from sharing theirs.
 *
 * <p>Invariant: requests reach the log in the order in which they came, except that a grant may be
 * passed by other patients' grants and revokes. No two grants of an entry are of one patient.
 */
public final class GrantGatherer {
  private record Member(Request request, Consumer<@Nullable Answer> then) {}

  private final BiConsumer<OrderedRequest.Builder, Consumer<@Nullable Answer>> order;
  private final RevokeGatherer revokes;
  private final Multiset<String> patients = HashMultiset.create();

  /** Each patient's first grant, then each one's second, and so on. */
  private final List<List<Member>> entries = new ArrayList<>();

  private int gatheredWeight;

  /** Takes what puts requests into the log, and gives their answer, or null if it was abandoned. */
  public GrantGatherer(BiConsumer<OrderedRequest.Builder, Consumer<@Nullable Answer>> order) {
    this.order = order;
    revokes = new RevokeGatherer(this::orderAlone);
  }

  /** Has a request ordered, at the latest by the next {@link #flush}. */
  public void add(Request request, int weight, Consumer<@Nullable Answer> then) {
    if (request.getGrant().getItemsCount() != 1) {
      if (!patients.isEmpty() && !mayPass(request)) {
        flush();
      }
      revokes.add(request, weight, then);
      return;
    }
    String patient = request.getGrant().getItems(0).getTarget().getPatient();
    if (gatheredWeight + weight > RevokeGatherer.MAX_WEIGHT) {
      flush();
    }
    int earlier = patients.add(patient, 1);
    if (earlier == entries.size()) {
      entries.add(new ArrayList<>());
    }
    entries.get(earlier).add(new Member(request, then));
    gatheredWeight += weight - RequestWeigher.ENTRY_WEIGHT;
  }

  private boolean mayPass(Request request) {
    return Requests.revokes(request)
        && Requests.targets(request).stream()
            .map(Target::getPatient)
            .noneMatch(patient -> patient.isEmpty() || patients.contains(patient));
  }

  public void flush() {
    revokes.flush();
    if (!entries.isEmpty()) {
      List<List<Member>> due = List.copyOf(entries);
      entries.clear();
      patients.clear();
      gatheredWeight = 0;
      due.forEach(this::orderTogether);
    }
  }

  private void orderTogether(List<Member> members) {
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
