package io.fenceline.fhir;

import static io.fenceline.client.FencelineClient.await;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.client.ListedGrant;
import io.fenceline.client.Revocation;
import io.fenceline.client.Search;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The revokes and grants that bring the log in line with some Consents. Making one changes nothing.
 * The client's token needs the roles grant, revoke and audit.
 *
 * <p>A Consent has no epoch, and may be an old copy. So a grant that was revoked is given again
 * only by one whose {@code dateTime} is after that revoke.
 */
public final class Plan {
  /** Something that a Consent asks for and will not get. The reason quotes no identifier. */
  public record Unmet(Consent consent, Target target, String why) {}

  private record Request(Consent consent, Consent.Permit permit) {}

  private final FencelineClient client;
  private final Map<Target, List<Request>> wanted = new LinkedHashMap<>();
  private final Set<Target> revokes = new LinkedHashSet<>();
  private final List<Grant> earlierEnds = new ArrayList<>();
  private final List<Grant> grants = new ArrayList<>();
  private final List<Unmet> unmet = new ArrayList<>();

  /**
   * Looks up what would change.
   *
   * @param consents those that are to be weighed together: a permit outlasts another Consent's
   *     withdrawal, and a denial unless that is dated earlier
   * @param mayExtend whether they are known to be newer than any end that a live grant has
   */
  public Plan(FencelineClient client, List<Consent> consents, boolean mayExtend) {
    this.client = client;
    for (Consent consent : consents) {
      consent.permits().forEach(permit -> want(new Request(consent, permit), consents));
    }
    wanted.forEach((target, requests) -> planGrant(target, requests, mayExtend));
    for (Consent consent : consents) {
      consent.withdrawn().forEach(target -> planWithdrawal(consent, target));
      consent.denials().forEach(denial -> planDenial(consent, denial));
    }
  }

  public List<Target> revokes() {
    return List.copyOf(revokes);
  }

  /** The grants to be made, and the live ones whose ends are to move. */
  public List<Grant> grants() {
    List<Grant> all = new ArrayList<>(earlierEnds);
    all.addAll(grants);
    return all;
  }

  public List<Unmet> unmet() {
    return List.copyOf(unmet);
  }

  /** Does all that takes access away, and returns once the log has accepted it. */
  public List<Revocation<Receipt>> withdraw() {
    List<Revocation<Receipt>> sent = revokes.stream().map(client::revoke).toList();
    sent.forEach(revocation -> await(revocation.accepted()));
    earlierEnds.forEach(grant -> await(client.grant(grant)));
    return sent;
  }

  /** Does all that gives access. A grant that was revoked since the plan was made fails. */
  public void grant() {
    grants.forEach(grant -> await(client.grant(grant)));
  }

  private void want(Request request, List<Consent> all) {
    Target target = request.permit.target();
    for (Consent other : all) {
      if (other.patient().equals(target.patient())
          && other.denials().stream().anyMatch(denial -> denial.touches(target))
          && !request.consent.dated().first().isAfter(other.dated().last())) {
        unmet.add(
            new Unmet(request.consent, target, "another Consent that is not older denies it"));
        return;
      }
    }
    wanted.computeIfAbsent(target, absent -> new ArrayList<>()).add(request);
  }

  private void planGrant(Target target, List<Request> requests, boolean mayExtend) {
    GrantState state = await(client.lookUp(target));
    // The epoch is read first, so a revoke that the search misses makes the grant fail.
    requests.removeIf(request -> state.epoch() > 0 && !isAfterEveryRevoke(request, state));
    if (requests.isEmpty()) {
      return;
    }
    Request longest = requests.get(0);
    for (Request request : requests) {
      longest = isEarlier(longest.permit.ends(), request.permit.ends()) ? request : longest;
    }
    Grant grant = new Grant(target, state.epoch()).until(longest.permit.ends());
    if (state.ticket() == null) {
      grants.add(grant);
    } else if (isEarlier(grant.ends(), state.ends())) {
      earlierEnds.add(grant);
    } else if (isEarlier(state.ends(), grant.ends()) && mayExtend) {
      grants.add(grant.extending(state.ends()));
    } else if (isEarlier(state.ends(), grant.ends())) {
      unmet.add(
          new Unmet(longest.consent, target, "the grant keeps its earlier end, " + state.ends()));
    }
  }

  private boolean isAfterEveryRevoke(Request request, GrantState state) {
    Instant dated = request.consent.dated().first();
    Target target = request.permit.target();
    if (dated.isBefore(Instant.now().plusSeconds(ConsentReader.CLOCK_SLACK_SECONDS))
        && !wasRevokedSince(target, dated)) {
      return true;
    }
    if (state.ticket() == null) {
      String why =
          "Consent.dateTime must be past, and after the grant's last revoke, to give it again";
      unmet.add(new Unmet(request.consent, target, why));
    }
    return false;
  }

  /** One that is not live is revoked too, once, so that an older Consent cannot grant it. */
  private void planWithdrawal(Consent consent, Target target) {
    if (!isWanted(target)
        && (await(client.lookUp(target)).ticket() != null
            || !wasRevokedSince(target, consent.dated().first()))) {
      revokes.add(target);
    }
  }

  private void planDenial(Consent consent, Consent.Denial denial) {
    Target whole = new Target(consent.patient(), denial.app(), "");
    Set<Target> live = new HashSet<>();
    for (ListedGrant listed : await(client.grantsOf(whole))) {
      if (listed.live() && denial.touches(listed.target()) && !isWanted(listed.target())) {
        live.add(listed.target());
      }
    }
    boolean spares =
        wanted.keySet().stream().anyMatch(kept -> isWanted(kept) && covers(whole, kept));
    if (denial.type().isEmpty() && !spares) {
      if (!live.isEmpty() || !wasRevokedSince(whole, consent.dated().first())) {
        revokes.add(whole);
      }
      return;
    }
    for (Target grant : live) {
      if (denial.covers(grant)) {
        revokes.add(grant);
      } else {
        String why =
            "Consent.provision.class is denied, but a live grant gives more than that type";
        unmet.add(new Unmet(consent, grant, why + "; deny the app, or revoke that grant"));
      }
    }
    if (!denial.app().isEmpty()) {
      String scope = SmartScopes.reading(denial.type());
      planWithdrawal(consent, new Target(consent.patient(), denial.app(), scope));
    }
  }

  private boolean isWanted(Target target) {
    return !wanted.getOrDefault(target, List.of()).isEmpty();
  }

  private boolean wasRevokedSince(Target target, Instant from) {
    for (Long after = 0L; after != null; ) {
      Search.Page page = await(client.search(new Search(target, from, null, after, 100)));
      if (page.receipts().stream().anyMatch(receipt -> covers(receipt.target(), target))) {
        return true;
      }
      after = page.next();
    }
    return false;
  }

  private static boolean covers(Target wide, Target narrow) {
    return (wide.patient().isEmpty() || wide.patient().equals(narrow.patient()))
        && (wide.app().isEmpty() || wide.app().equals(narrow.app()))
        && (wide.scope().isEmpty() || wide.scope().equals(narrow.scope()));
  }

  /** Null stands for never. The log keeps microseconds. */
  private static boolean isEarlier(@Nullable Instant end, @Nullable Instant than) {
    return end != null && (than == null || !end.plusNanos(1_000).isAfter(than));
  }
}
