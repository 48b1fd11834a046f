package io.fenceline.cli.grants;

import static io.fenceline.client.FencelineClient.await;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import io.fenceline.cli.bulk.SheetCheck;
import io.fenceline.client.ApiProtocol;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Problem;
import io.fenceline.client.Recovered;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Lists, revokes and holds recovered grants. Each call has a key, so a second run repeats none. */
record RecoveredGrants(FencelineClient client, Recovered state) {
  private static final int AT_ONCE = 500;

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
            place = page.next();
            return page;
          }
        };
  }

  /** Waits for the receipts. A grant that has been given anew since it was listed is left alone. */
  void revoke(List<Recovered.Item> grants) {
    forAll(
        grants,
        grant -> {
          String only = Objects.requireNonNullElse(grant.ticket(), ApiProtocol.NO_TICKET);
          return client
              .revokeOnly(grant.target(), only, key("revoke", grant.target()), null)
              .complete();
        });
  }

  /** Revokes the recovered grants that these canonical targets cover, and none given since. */
  void revokeUnder(List<Target> targets) {
    Set<Target> named = Set.copyOf(targets);
    for (Recovered.Page page : pages(false)) {
      revoke(
          page.grants().stream()
              .filter(grant ->
                  named.contains(grant.target())
                      || SheetCheck.widerThan(grant.target()).anyMatch(named::contains))
              .toList());
    }
  }

  /** Only while nothing can have been granted since the recovery. */
  void revokeWhole(List<Target> targets) {
    forAll(
        targets,
        target -> client.revoke(target, key("revoke", target), caseReference()).complete());
  }

  /** A hold that an earlier run placed, and that has been lifted since, is not placed again. */
  void hold(List<Target> targets, String reason) {
    forAll(targets, target -> client.hold(target, caseReference(), reason, key("hold", target)));
  }

  String caseReference() {
    return "recovery-" + state.recovery().id();
  }

  private String key(String verb, Target target) {
    return caseReference()
        + "-"
        + verb
        + "-"
        + Hashing.sha256().hashBytes(ApiProtocol.encode(target));
  }

  private static <T> void forAll(List<T> items, Function<T, CompletableFuture<Receipt>> call) {
    for (List<T> some : Lists.partition(items, AT_ONCE)) {
      for (CompletableFuture<Receipt> receipt : some.stream().map(call).toList()) {
        try {
          await(receipt);
        } catch (FencelineException refusal) {
          if (!refusal.problem().is(Problem.Kind.NOT_DONE)) {
            throw refusal;
          }
        }
      }
    }
  }
}
