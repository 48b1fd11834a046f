package io.fenceline.cli.grants;

import static io.fenceline.client.FencelineClient.await;

import com.google.common.base.Throwables;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.hash.Hashing;
import io.fenceline.base.CarriedCells;
import io.fenceline.base.Ticket;
import io.fenceline.cli.bulk.SheetCheck;
import io.fenceline.client.ApiProtocol;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Grant;
import io.fenceline.client.HistoryGap;
import io.fenceline.client.Hold;
import io.fenceline.client.Problem;
import io.fenceline.client.Recovered;
import io.fenceline.client.Search;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists, revokes and holds recovered grants. Each call has a key, so a second run repeats none. */
record RecoveredGrants(FencelineClient client, Recovered state) {
  private static final int AT_ONCE = 500;

  /**
   * What a table shows of a target.
   *
   * @param evidence names the lost log and the cell's value, which every later change makes another
   */
  record Shown(Target target, String evidence) {
    /** A later run knows its hold by this. */
    String reason(String why) {
      return why + " (" + evidence + ")";
    }
  }

  /** Each page is fetched once the one before has been dealt with. */
  Iterable<Recovered.Page> pages(boolean unconfirmed) {
    return () ->
        new AbstractIterator<>() {
          private Recovered.@Nullable Place place = Recovered.Place.START;

          @Override
          protected Recovered.@Nullable Page computeNext() {
            if (place == null) {
              return endOfData();
            }
            Recovered.Page page = await(client.recovered(place, unconfirmed));
            if (!unconfirmed && page.grants().stream().anyMatch(grant -> grant.ticket() == null)) {
              throw new IllegalStateException("this needs a token that also has the role lookup");
            }
            place = page.next();
            return page;
          }
        };
  }

  /**
   * Waits for the receipts, and returns how many there are. A grant that has been given anew since
   * it was listed is left alone.
   */
  int revoke(List<Recovered.Item> grants) {
    return revokeIn(caseReference(), grants);
  }

  /** The same under a case of its own, since these repeat no revoke from the gap. */
  void revokeUnconfirmed(List<Recovered.Item> grants) {
    var _ = revokeIn(Recovered.caseOfUnconfirmed(state.recovery().id()), grants);
  }

  private int revokeIn(String caseReference, List<Recovered.Item> grants) {
    return Lists.partition(grants, ApiProtocol.MAX_BATCH).stream()
        .mapToInt(some -> revokeTogether(caseReference, some))
        .sum();
  }

  private int revokeTogether(String caseReference, List<Recovered.Item> grants) {
    List<Target> targets = grants.stream().map(Recovered.Item::target).toList();
    try {
      String key = key(caseReference + "-ends", targets);
      client.revokeBatchOnly(targets, CarriedCells.ANY_TICKET, key, caseReference).await();
      return targets.size();
    } catch (FencelineException refusal) {
      Problem problem = refusal.problem();
      if (!problem.is(Problem.Kind.NOT_DONE) && !problem.is(Problem.Kind.TOO_LARGE)) {
        throw refusal;
      }
      return revokeEach(caseReference, grants);
    }
  }

  private int revokeEach(String caseReference, List<Recovered.Item> grants) {
    return done(
            grants,
            grant -> {
              String only = Objects.requireNonNullElse(grant.ticket(), ApiProtocol.NO_TICKET);
              String key = key(caseReference + "-ends", grant.target());
              return client.revokeOnly(grant.target(), only, key, caseReference).complete();
            })
        .size();
  }

  /** Each names the end that it replaces, so it gives nothing anew and undoes no later move. */
  void extend(List<Grant> extensions) {
    for (List<Grant> some : Lists.partition(extensions, AT_ONCE)) {
      await(client.grantBatch(some, false, Set.of(), UUID.randomUUID().toString()));
    }
  }

  /** The gap of each lost log, with the latest last. A generation is an index in this list. */
  List<Range<Instant>> gaps() {
    List<Range<Instant>> gaps = new ArrayList<>();
    int count = state.lostClusters().size();
    if (count > 1) {
      List<HistoryGap> all = await(client.restores());
      for (HistoryGap gap : all.subList(all.size() - count, all.size() - 1)) {
        Instant from = Objects.requireNonNullElse(gap.from(), Instant.EPOCH);
        gaps.add(Range.openClosed(from, Comparators.max(from, gap.until())));
      }
    }
    gaps.add(Range.openClosed(state.recovery().from(), state.recovery().until()));
    return gaps;
  }

  /** The first gap that a live grant has been carried over. */
  int generation(Recovered.Item grant) {
    Ticket ticket = Ticket.parse(Objects.requireNonNull(grant.ticket()));
    return Math.max(
        0,
        Iterables.indexOf(
            state.lostClusters(), id -> ticket.isOf(HexFormat.fromHexDigitsToLong(id))));
  }

  /** Takes a map for each generation. It lists the grants only if those differ. */
  <T> Map<Target, T> eachByItsGeneration(List<Map<Target, T>> maps) {
    if (maps.stream().allMatch(maps.getLast()::equals)) {
      return maps.getLast();
    }
    Map<Target, T> chosen = new LinkedHashMap<>();
    for (Recovered.Page page : pages(false)) {
      for (Recovered.Item grant : page.grants()) {
        T value = maps.get(generation(grant)).get(grant.target());
        if (value != null) {
          chosen.put(grant.target(), value);
        }
      }
    }
    return chosen;
  }

  /**
   * Revokes the recovered grants that these canonical targets cover, and none given since.
   *
   * @param lastGaps for each target, the last gap in which it was revoked
   * @return how many it has revoked, or would
   */
  int revokeUnder(Map<Target, Integer> lastGaps, boolean dryRun) {
    int revoked = 0;
    for (Recovered.Page page : pages(false)) {
      List<Recovered.Item> covered =
          page.grants().stream()
              .filter(grant ->
                  Stream.concat(Stream.of(grant.target()), SheetCheck.widerThan(grant.target()))
                      .map(lastGaps::get)
                      .anyMatch(gap -> gap != null && generation(grant) <= gap))
              .toList();
      revoked += dryRun ? covered.size() : revoke(covered);
    }
    return revoked;
  }

  /**
   * Repeats revokes of targets whose recovered grants have been revoked, and returns how many the
   * log took. It takes none that would end a newer grant.
   */
  int revokeEmptied(List<Shown> apps) {
    return done(
            apps,
            app -> {
              String key = key(app.evidence + "-revoke", app.target);
              return client
                  .revokeOnly(app.target, ApiProtocol.NO_TICKET, key, caseReference())
                  .complete();
            })
        .size();
  }

  /**
   * Returns those whose holds are open. A hold that an earlier run placed on the same evidence, and
   * that has been closed since, is not placed again.
   */
  List<Shown> hold(List<Shown> shown, String why, EarlierRuns earlier) {
    List<Shown> open = new ArrayList<>();
    List<Shown> fresh = new ArrayList<>();
    for (Shown one : shown) {
      switch (earlier.hold(one.target, caseReference(), one.reason(why))) {
        case NEVER -> fresh.add(one);
        case OPEN -> open.add(one);
        case CLOSED -> {}
      }
    }
    open.addAll(done(fresh, one -> place(one, why)));
    return open;
  }

  /** Past a patient's limit of holds, the log still has places for doubts about single grants. */
  private CompletableFuture<Receipt> place(Shown one, String why) {
    String reason = one.reason(why);
    return client
        .hold(one.target, caseReference(), reason, key(one.evidence + "-hold", one.target))
        .exceptionallyCompose(failure ->
            !one.target.scope().isEmpty() && isInvalid(failure)
                ? client.hold(
                    one.target,
                    Hold.IN_DOUBT,
                    caseReference() + ": " + reason,
                    key(one.evidence + "-doubt", one.target))
                : CompletableFuture.failedFuture(failure));
  }

  private static boolean isInvalid(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(
            cause -> cause instanceof FencelineException e && e.problem().is(Problem.Kind.INVALID));
  }

  /** The holds, and the revokes of whole apps, in this recovery's case. */
  EarlierRuns earlierRuns() {
    Search search = Search.ALL.withCase(caseReference()).withAfter(state.recovery().id());
    return new EarlierRuns(
        client,
        Set.of(search),
        receipt -> receipt.hold() != null || receipt.target().patient().isEmpty());
  }

  String caseReference() {
    return Recovered.caseOf(state.recovery().id());
  }

  private static String key(String prefix, Object targets) {
    return prefix + "-" + Hashing.sha256().hashBytes(ApiProtocol.encode(targets));
  }

  /**
   * The items whose calls stand. A key that has another case was used in an earlier recovery. A
   * refusal at a limit is thrown only once every other item has had its turn.
   */
  private static <T> List<T> done(List<T> items, Function<T, CompletableFuture<Receipt>> call) {
    List<T> done = new ArrayList<>();
    FencelineException atLimit = null;
    for (List<T> some : Lists.partition(items, AT_ONCE)) {
      List<CompletableFuture<Receipt>> receipts = some.stream().map(call).toList();
      for (int i = 0; i < some.size(); i++) {
        try {
          await(receipts.get(i));
          done.add(some.get(i));
        } catch (FencelineException refusal) {
          Problem problem = refusal.problem();
          if (problem.is(Problem.Kind.INVALID)) {
            atLimit = refusal;
          } else if (!problem.is(Problem.Kind.NOT_DONE) && !problem.is(Problem.Kind.KEY_REUSED)) {
            throw refusal;
          }
        }
      }
    }
    if (atLimit != null) {
      throw atLimit;
    }
    return done;
  }
}
