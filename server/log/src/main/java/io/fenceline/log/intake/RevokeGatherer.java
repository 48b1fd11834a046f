package io.fenceline.log.intake;

import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.Moment;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.RevokeGroup;
import io.fenceline.protocol.pb.RevokeRequest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives the single revokes that reach the leader in one turn of its thread one log entry for each
 * requester. It waits for nothing: what has come is sent on at the turn's end.
 */
public final class RevokeGatherer {
  /** Small enough that a burst's first entries commit while its last are still being read. */
  static final int MAX_WEIGHT = 320;

  /** Requests of one requester, and what to tell each. */
  private static final class Group {
    final RevokeGroup.Builder request = RevokeGroup.newBuilder();
    final List<Member> members = new ArrayList<>();
    int weight;
  }

  /** A request that is the group's revokes from {@code first} on. */
  private record Member(Request request, int first, Consumer<@Nullable Answer> then) {}

  private final BiConsumer<Request, Consumer<@Nullable Answer>> order;
  private final Map<String, Group> byRequester = new LinkedHashMap<>();

  /** Takes what puts a request into the log, and gives its answer, or null if it was abandoned. */
  public RevokeGatherer(BiConsumer<Request, Consumer<@Nullable Answer>> order) {
    this.order = order;
  }

  /**
   * Has a request ordered: at once, unless it is a single revoke with no case, or a group of them.
   */
  public void add(Request request, int weight, Consumer<@Nullable Answer> then) {
    boolean single =
        request.getRevoke().getTargetsCount() == 1
            && request.getRevoke().getCaseReference().isEmpty();
    if (!single && !request.hasGroup()) {
      // A caller that sends without waiting still has its requests applied in order.
      flush();
      order.accept(request, then);
      return;
    }
    RevokeGroup added = single ? groupOf(request.getRevoke()) : request.getGroup();
    Group group = byRequester.get(added.getRequester());
    if (group != null && group.weight + weight > MAX_WEIGHT) {
      flush();
    }
    group = byRequester.computeIfAbsent(added.getRequester(), _ -> new Group());
    Moment requested =
        group.members.isEmpty()
            ? added.getRequested()
            : span(group.request.getRequested(), added.getRequested());
    group.members.add(new Member(request, group.request.getRevokesCount(), then));
    group.request.setRequester(added.getRequester()).setRequested(requested);
    group.request.addAllRevokes(added.getRevokesList());
    group.weight += weight - RequestWeigher.ENTRY_WEIGHT;
  }

  public void flush() {
    List<Group> groups = List.copyOf(byRequester.values());
    byRequester.clear();
    for (Group group : groups) {
      order.accept(
          Request.newBuilder().setGroup(group.request).build(),
          answer -> group.members.forEach(m -> m.then.accept(share(answer, m, group))));
    }
  }

  private static @Nullable Answer share(@Nullable Answer whole, Member member, Group group) {
    if (whole == null || whole.hasRejection()) {
      // The whole was too heavy by the time that it was applied, which its parts need not be.
      boolean others = whole != null && group.members.size() > 1;
      return others ? Answer.newBuilder().setRejection(Intake.AT_CAPACITY).build() : whole;
    }
    Answer.Builder own = Answer.newBuilder();
    if (member.request.hasGroup()) {
      int count = member.request.getGroup().getRevokesCount();
      own.addAllEach(whole.getEachList().subList(member.first, member.first + count));
    } else {
      own.mergeFrom(whole.getEach(member.first));
    }
    return own.setEvent(whole.getEvent()).setIndex(whole.getIndex()).build();
  }

  private static RevokeGroup groupOf(RevokeRequest single) {
    return RevokeGroup.newBuilder()
        .setRequester(single.getRequester())
        .setRequested(single.getRequested())
        .addRevokes(single.toBuilder().clearRequester().clearRequested())
        .build();
  }

  /** A receipt's times are intervals, so one that covers both is true of each. */
  private static Moment span(Moment one, Moment other) {
    return Moment.newBuilder()
        .setEarliestMicros(Math.min(one.getEarliestMicros(), other.getEarliestMicros()))
        .setLatestMicros(Math.max(one.getLatestMicros(), other.getLatestMicros()))
        .build();
  }
}
