package io.fenceline.log.intake;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import io.fenceline.log.ledger.Apps;
import io.fenceline.log.ledger.Requests;
import io.fenceline.protocol.pb.GrantItem;
import io.fenceline.protocol.pb.GrantRequest;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.Reply;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one token from using up the apps, whose numbers never come back. In a day it may name a
 * tenth of those that were left when it named its first. The ledger keeps who named each app and
 * when, so that a new leader goes on counting.
 */
final class NewApps {
  private static final Logger LOG = LoggerFactory.getLogger(NewApps.class);
  private static final int PARTS = 10;
  private static final long DAY_NANOS = TimeUnit.DAYS.toNanos(1);

  /** One token's. */
  private static final class Day {
    final long beganNanos;
    final int allowed;

    /** With those of its requests that have no answer yet. */
    int named;

    /** The new apps of those requests. However many name an app, it counts once. */
    final Multiset<String> unanswered = HashMultiset.create();

    boolean reported;

    Day(long beganNanos, int room) {
      this.beganNanos = beganNanos;
      this.allowed = Math.ceilDiv(room, PARTS);
    }
  }

  private final Predicate<String> isNumbered;
  private final IntSupplier room;
  private final BiFunction<String, Long, Optional<Apps.Named>> namedBy;
  private final LongSupplier micros;
  private final Map<String, Day> days = new HashMap<>();

  /** Takes what {@link Apps} knows, and the time that stamps a grant. */
  NewApps(
      Predicate<String> isNumbered,
      IntSupplier room,
      BiFunction<String, Long, Optional<Apps.Named>> namedBy,
      LongSupplier micros) {
    this.namedBy = namedBy;
    this.micros = micros;
    this.isNumbered = isNumbered;
    this.room = room;
  }

  boolean namesAny(GrantRequest request) {
    return request.getItemsList().stream()
        .anyMatch(item -> !isNumbered.test(item.getTarget().getApp()));
  }

  /** Returns where the request's reply must go, or null if it has refused the request. */
  @Nullable Consumer<Reply> admit(
      GrantRequest request, String token, Consumer<Reply> reply, long nowNanos) {
    Set<String> fresh = new HashSet<>();
    String last = "";
    for (GrantItem item : request.getItemsList()) {
      String app = item.getTarget().getApp();
      if (!app.equals(last) && !isNumbered.test(app)) {
        fresh.add(app);
      }
      last = app;
    }
    // The ledger refuses the second kind for good, and says so.
    if (fresh.isEmpty() || fresh.size() > room.getAsInt()) {
      return reply;
    }
    Day day = days.computeIfAbsent(token, _ -> dayInLedger(token, nowNanos));
    if (nowNanos - day.beganNanos >= DAY_NANOS) {
      day = new Day(nowNanos, room.getAsInt());
      days.put(token, day);
    }
    int more = Sets.difference(fresh, day.unanswered.elementSet()).size();
    if (day.named + more > day.allowed) {
      reply.accept(Reply.newBuilder().setRejection(refusal(token, day, more)).build());
      return null;
    }
    day.named += more;
    day.unanswered.addAll(fresh);
    Day charged = day;
    return answer -> {
      for (String app : fresh) {
        boolean wasLast = charged.unanswered.remove(app, 1) == 1;
        charged.named -= wasLast && !isNumbered.test(app) ? 1 : 0;
      }
      reply.accept(answer);
    };
  }

  private Day dayInLedger(String token, long nowNanos) {
    long nowMicros = micros.getAsLong();
    Apps.Named named =
        namedBy
            .apply(token, nowMicros - DAY_NANOS / 1_000)
            .orElseGet(() -> new Apps.Named(0, nowMicros, room.getAsInt()));
    Day day =
        new Day(nowNanos - 1_000 * Math.max(0, nowMicros - named.firstMicros()), named.room());
    day.named = named.count();
    return day;
  }

  private static Rejection refusal(String token, Day day, int more) {
    if (!day.reported) {
      day.reported = true;
      LOG.warn("token {} is at its limit of {} new apps a day", token, day.allowed);
    }
    return Requests.usedUp(
        "this token may name %d new apps a day, and this request has %d after %d; check that each app has one name"
            .formatted(day.allowed, more, day.named));
  }
}
