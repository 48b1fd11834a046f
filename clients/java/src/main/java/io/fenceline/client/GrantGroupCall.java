package io.fenceline.client;

import static io.fenceline.client.Problem.Kind.UNAUTHENTICATED;
import static io.fenceline.client.Problem.Kind.UNAVAILABLE;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Single grants, or single lookups, that travel as one line and are one request to the log. Each
 * gets the answer that it would have got alone. A group of one is sent as its member is.
 *
 * <p>A group of grants has one idempotency key, in place of its members' own. Invariant: a member
 * that needs a key is never sent under a second one while a try under the first may still arrive,
 * since that try could undo a later call.
 */
final class GrantGroupCall implements Call {
  /** The brackets and the name of the list. */
  private static final int FRAMING_BYTES = 16;

  /**
   * A grant or a lookup.
   *
   * @param epoch the one that a grant names, and is in if it is made
   */
  record Member(Query<GrantState> query, int epoch) {
    boolean needsKey() {
      return query.exchange().headers().containsKey(ApiProtocol.IDEMPOTENCY_KEY);
    }
  }

  private record Found(List<GrantState> grants) {}

  private final Kind kind;
  private final List<Member> members;
  private final int bodyBytes;
  private boolean joins;
  private @Nullable Exchange whole;

  /** Those that may have taken effect, or may yet. */
  private int openTries;

  private boolean answered;
  private boolean turnedAway;

  private GrantGroupCall(Kind kind, List<Member> members, int bodyBytes, boolean joins) {
    this.kind = kind;
    this.members = members;
    this.bodyBytes = bodyBytes;
    this.joins = joins;
  }

  static Call ofGrant(Query<GrantState> query, int epoch) {
    return new GrantGroupCall(Kind.GRANT, List.of(new Member(query, epoch)), bytesOf(query), true);
  }

  static Call ofLoneGrant(Query<GrantState> query) {
    return new GrantGroupCall(Kind.GRANT, List.of(new Member(query, 0)), bytesOf(query), false);
  }

  static Call ofLookup(Query<GrantState> query) {
    return new GrantGroupCall(Kind.LOOKUP, List.of(new Member(query, 0)), bytesOf(query), true);
  }

  /** With its comma. */
  private static int bytesOf(Query<?> query) {
    return query.bodyBytes() + 1;
  }

  @Override
  public boolean gathers() {
    return joins;
  }

  @Override
  public @Nullable Call with(Call next) {
    if (next instanceof GrantGroupCall other
        && joins
        && other.joins
        && kind == other.kind
        && members.size() + other.members.size() <= ApiProtocol.MAX_GROUP
        && bodyBytes + other.bodyBytes + FRAMING_BYTES <= ApiProtocol.MAX_SMALL_BODY_BYTES
        && !other.finished()) {
      List<Member> both = new ArrayList<>(members);
      both.addAll(other.members);
      return new GrantGroupCall(kind, both, bodyBytes + other.bodyBytes, true);
    }
    return null;
  }

  @Override
  public Attempt next() {
    joins = false;
    turnedAway = false;
    if (members.size() == 1) {
      return members.get(0).query().next();
    }
    openTries++;
    if (whole == null) {
      whole = encode();
    }
    return new Attempt(whole, kind == Kind.GRANT ? this::granted : this::found);
  }

  /** A node that takes no such line gets the same request, under the same key, as a batch. */
  private Exchange encode() {
    byte[] body =
        Bodies.joined("grants", members.stream().map(m -> m.query().exchange().body()).toList());
    int weight = Exchange.weightOfGroup(members.size());
    if (kind == Kind.LOOKUP) {
      return Exchange.post("/v1/lookups/batch", body).asLine(ApiProtocol.CALL_LOOKUPS, weight);
    }
    String key = UUID.randomUUID().toString();
    return Exchange.post("/v1/grants/batch?tickets=true", body)
        .withKey(key)
        .asLine(ApiProtocol.CALL_GRANTS + " " + key, weight);
  }

  private void found(byte[] reply) {
    List<GrantState> states = requireOneEach(ApiProtocol.decode(reply, Found.class).grants());
    answered = true;
    for (int i = 0; i < members.size(); i++) {
      members.get(i).query().result().complete(states.get(i));
    }
  }

  private void granted(byte[] reply) {
    GroupReplies.Grants granted = ApiProtocol.decode(reply, GroupReplies.Grants.class);
    List<@Nullable String> tickets = requireOneEach(granted.tickets());
    answered = true;
    Map<Integer, Instant> ends = new HashMap<>();
    Map<Integer, HeldBy> holds = new HashMap<>();
    Map<Integer, Problem> problems = new HashMap<>();
    granted.ends().forEach(one -> ends.put(one.index(), one.ends()));
    granted.held().forEach(one -> holds.put(one.index(), one.hold()));
    granted.refused().forEach(one -> problems.put(one.index(), one.problem()));
    for (int i = 0; i < members.size(); i++) {
      Member member = members.get(i);
      Problem problem = problems.get(i);
      if (tickets.get(i) != null) {
        var state = new GrantState(member.epoch(), tickets.get(i), ends.get(i), holds.get(i));
        member.query().result().complete(state);
      } else if (problem != null) {
        member.query().fail(new FencelineException(problem));
      }
    }
  }

  private <T extends @Nullable Object> List<T> requireOneEach(@Nullable List<T> answers) {
    if (answers == null || answers.size() != members.size()) {
      throw new IllegalArgumentException("the node answered another number of grants");
    }
    return answers;
  }

  @Override
  public void turnedAway() {
    openTries--;
    turnedAway = true;
  }

  /**
   * A batch's reply does not say why it refused a grant, so that one asks again alone. So does each
   * member of a group that is refused for good, or that a caller has left. A refusal for now may
   * concern one member, such as a grant whose end is being revoked, and halving finds that.
   */
  @Override
  public List<Call> parts(@Nullable Problem refusal) {
    if (members.size() == 1 || (refusal != null && refusal.is(UNAUTHENTICATED))) {
      return List.of();
    }
    List<Member> left = members.stream().filter(each -> !each.query().finished()).toList();
    boolean mayHaveStray = !answered && openTries > (refusal == null ? 0 : 1);
    if (refusal != null || answered || left.size() < members.size()) {
      return left.stream().map(each -> alone(each, mayHaveStray)).toList();
    }
    return turnedAway && !mayHaveStray
        ? List.of(
            of(left.subList(0, left.size() / 2)), of(left.subList(left.size() / 2, left.size())))
        : List.of();
  }

  private Call alone(Member member, boolean mayHaveStray) {
    if (mayHaveStray && member.needsKey()) {
      member
          .query()
          .fail(
              UNAVAILABLE.because(
                  "the grant may or may not have been made, since the call that it shared ended"
                      + " during a failover; it is safe to ask again"));
    } else if (mayHaveStray) {
      member.query().tries().incrementAndGet();
    }
    return of(List.of(member));
  }

  private Call of(List<Member> part) {
    return new GrantGroupCall(
        kind, part, part.stream().mapToInt(each -> bytesOf(each.query())).sum(), false);
  }

  @Override
  public Kind kind() {
    return kind;
  }

  @Override
  public boolean finished() {
    for (Member member : members) {
      if (!member.query().finished()) {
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
  public void fail(RuntimeException cause) {
    members.forEach(member -> member.query().fail(cause));
  }
}
