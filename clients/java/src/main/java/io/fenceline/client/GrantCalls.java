package io.fenceline.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Grants. If a connector's hold is in the way, it asks again and names that hold, which closes it.
 * Only a call that is still open can do so, and never a copy that arrives after the call has ended.
 *
 * @param cases of the holds that it may close
 */
record GrantCalls(FencelineClient client, Set<String> cases) {
  /** A grant, and the id of the hold that it closes or 0. */
  record Item(Grant grant, long closes) {
    /** Any other item names all that it changes, and so undoes nothing once its epoch has come. */
    boolean needsKey() {
      return grant.ends() != null || grant.extended() != null;
    }

    /** That takes the node several steps, and may change the epoch. */
    boolean closesAHold() {
      return closes != 0 || grant.after() != 0;
    }
  }

  CompletableFuture<GrantState> one(Item item) {
    Exchange request = Exchange.post("/v1/grants", Bodies.of(item));
    Query<GrantState> query =
        FencelineClient.query(
            item.needsKey() ? request.asGrantOnce() : request.asLine("grant"), GrantState.class);
    CompletableFuture<GrantState> answer = query.result();
    client.submit(
        item.closesAHold()
            ? GrantGroupCall.ofLoneGrant(query)
            : GrantGroupCall.ofGrant(query, item.grant().epoch()));
    return followed(
        answer,
        answer.handle((state, failure) ->
            failure == null
                ? next(item, state.hold(), true)
                : next(item, holdBehind(requireFinal(query, item, failure)), false)),
        next -> next == null ? answer : one(next));
  }

  /**
   * As {@code thenCompose}, but a caller who cancels the result also ends the requests behind it.
   */
  private static <S extends @Nullable Object, T> CompletableFuture<T> followed(
      CompletableFuture<?> request,
      CompletableFuture<S> step,
      Function<S, CompletableFuture<T>> next) {
    CompletableFuture<Boolean> over = new CompletableFuture<>();
    CompletableFuture<T> result =
        step.thenCompose(value -> {
          CompletableFuture<T> following = next.apply(value);
          var unused = over.thenRun(() -> following.cancel(false));
          return following;
        });
    var unused =
        result.whenComplete((value, failure) -> {
          request.cancel(false);
          over.complete(true);
        });
    return result;
  }

  static Throwable requireFinal(Query<?> query, Item item, Throwable failure) {
    if (failure instanceof FencelineException refusal) {
      Integer epoch = refusal.problem().epoch();
      requireFinal(query, item, epoch == null ? Integer.MAX_VALUE : epoch);
    }
    return failure;
  }

  /** A stray copy of an item that came too early takes effect if it arrives after a revoke. */
  private static void requireFinal(Query<?> query, Item item, int presentEpoch) {
    if (presentEpoch < item.grant().epoch() && query.mayHaveStrayCopy()) {
      throw Problem.Kind.UNAVAILABLE.because(
          "a grant names an epoch that has not come, and an earlier try may still arrive once it"
              + " has; name only an epoch that a lookup has shown");
    }
  }

  private static @Nullable HeldBy holdBehind(Throwable failure) {
    return failure instanceof FencelineException refusal ? refusal.problem().hold() : null;
  }

  private @Nullable Item next(Item item, @Nullable HeldBy hold, boolean granted) {
    return hold == null
            || hold.id() == item.closes()
            || !cases.contains(hold.caseReference())
            || (granted && !hold.caseReference().equals(Hold.UNCONFIRMED))
        ? null
        : new Item(item.grant(), hold.id());
  }

  CompletableFuture<Granted> batch(List<Grant> grants, boolean withTickets, @Nullable String key) {
    return send(grants.stream().map(grant -> new Item(grant, 0)).toList(), withTickets, key);
  }

  private CompletableFuture<Granted> send(
      List<Item> items, boolean withTickets, @Nullable String key) {
    Exchange request =
        Exchange.post("/v1/grants/batch?tickets=" + withTickets, Bodies.grants(items));
    if (items.stream().anyMatch(Item::needsKey)) {
      request = key == null ? request.once() : request.withKey(key);
    }
    Query<Granted> query = FencelineClient.query(request, Granted.class);
    CompletableFuture<Granted> answer = client.bulk(query);
    return followed(
        answer,
        answer,
        first -> {
          first
              .conflicts()
              .forEach(one -> requireFinal(query, items.get(one.index()), one.epoch()));
          NavigableMap<Integer, Item> again = toAskAgain(items, first);
          if (again.isEmpty()) {
            return answer;
          }
          CompletableFuture<Granted> rest = send(List.copyOf(again.values()), withTickets, null);
          return followed(
              rest,
              rest,
              second -> completedFuture(merged(first, List.copyOf(again.keySet()), second)));
        });
  }

  private NavigableMap<Integer, Item> toAskAgain(List<Item> items, Granted answer) {
    NavigableMap<Integer, Item> again = new TreeMap<>();
    for (Granted.Conflict conflict : answer.conflicts()) {
      Item item = items.get(conflict.index());
      if (conflict.epoch() == item.grant().epoch() || item.grant().after() != 0) {
        again.computeIfAbsent(conflict.index(), unused -> next(item, conflict.hold(), false));
      }
    }
    for (Granted.Held held : answer.held()) {
      again.computeIfAbsent(held.index(), index -> next(items.get(index), held.hold(), true));
    }
    return again;
  }

  /** The first answer, with the second's outcomes at these places. */
  private static Granted merged(Granted first, List<Integer> places, Granted second) {
    List<@Nullable String> tickets = new ArrayList<>(first.tickets());
    for (int i = 0; i < second.tickets().size(); i++) {
      tickets.set(places.get(i), second.tickets().get(i));
    }
    List<Granted.Conflict> conflicts =
        merged(
            first.conflicts(),
            places,
            second.conflicts(),
            Granted.Conflict::index,
            (one, place) -> new Granted.Conflict(place, one.epoch(), one.hold()));
    return new Granted(
        first.granted() + first.conflicts().size() - conflicts.size(),
        conflicts,
        tickets,
        merged(
            first.ends(),
            places,
            second.ends(),
            Granted.End::index,
            (one, place) -> new Granted.End(place, one.ends())),
        merged(
            first.held(),
            places,
            second.held(),
            Granted.Held::index,
            (one, place) -> new Granted.Held(place, one.hold())));
  }

  private static <T> List<T> merged(
      List<T> first,
      List<Integer> places,
      List<T> second,
      ToIntFunction<T> index,
      BiFunction<T, Integer, T> moved) {
    Set<Integer> replaced = Set.copyOf(places);
    return Stream.concat(
            first.stream().filter(one -> !replaced.contains(index.applyAsInt(one))),
            second.stream().map(one -> moved.apply(one, places.get(index.applyAsInt(one)))))
        .sorted(Comparator.comparingInt(index))
        .toList();
  }
}
