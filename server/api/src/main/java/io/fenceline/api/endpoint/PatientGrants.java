package io.fenceline.api.endpoint;

import static java.util.Comparator.naturalOrder;
import static java.util.Objects.requireNonNull;

import io.fenceline.api.endpoint.GrantPast.Known;
import io.fenceline.base.Texts;
import io.fenceline.client.AcceptedBy;
import io.fenceline.client.GrantHistory;
import io.fenceline.client.HistoryGap;
import io.fenceline.client.ListedGrant;
import io.fenceline.client.StillLive;
import io.fenceline.history.Endings;
import io.fenceline.history.History;
import io.fenceline.history.HoldSteps;
import io.fenceline.history.Page;
import io.fenceline.history.Query;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.receipt.HoldStep.Action;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Revoke;
import io.fenceline.receipt.Target;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Answers questions about one patient from the ledger and the history together. It blocks. */
final class PatientGrants {
  /** A grant's holds came after it was given. This allows for clocks that were set back since. */
  private static final Duration CLOCK_SLACK = Duration.ofDays(30);

  private final History history;
  private final String patient;
  private final Answer listing;
  private final List<ListedGrant> listed;

  /** Takes all of the patient's grants, as of an event that the history holds. */
  PatientGrants(History history, String patient, Answer listing) {
    this.history = history;
    this.patient = patient;
    this.listing = listing;
    this.listed = GrantEndpoints.listed(patient, listing);
  }

  /**
   * Of the grants to one app, or to all if that is empty. A spelling with live grants is named
   * before {@code other}.
   */
  GrantHistory history(String app, @Nullable StillLive other) {
    List<Integer> places = placesOf(new Target(patient, app, ""));
    List<Integer> stopped =
        places.stream().filter(i -> !listed.get(i).live() || listed.get(i).hold() != null).toList();
    Pasts pasts = new Pasts(stopped, givenSince(stopped));
    GrantStatuses statuses = new GrantStatuses(pasts.records, pasts.holdsOmittedThrough);
    List<GrantHistory.Entry> grants = new ArrayList<>();
    for (int i : places) {
      ListedGrant grant = listed.get(i);
      Endings.OfGrant ended = pasts.endings.grants().get(i);
      grants.add(
          new GrantHistory.Entry(
              grant.target(),
              grant.epoch(),
              grant.live(),
              grant.ends(),
              ended.certain(),
              ended.perhaps(),
              ended.restores(),
              grant.hold(),
              statuses.of(grant, pasts.of(i))));
    }
    Set<Long> named = pasts.endingsOf(places);
    List<HistoryGap> restores = RestoreEndpoints.gaps(listing, history);
    return new GrantHistory(
        grants.isEmpty() && restores.isEmpty(),
        grants,
        pasts.endings.receipts().stream().filter(each -> named.contains(each.id())).toList(),
        grants.isEmpty() ? null : pasts.endings.omittedThrough(),
        RevokeReplies.stillLive(listing).stream().findAny().orElse(other),
        restores.isEmpty() ? null : restores);
  }

  /**
   * With an app, this keeps every receipt of that whole app, since callers ask it whether a consent
   * that comes late has been overtaken.
   */
  Found search(Query query) {
    Target asked = query.target();
    boolean anyApp = asked.app().isEmpty();
    Page page =
        history.search(
            anyApp ? query.withAppsOf(listing.getListedList()) : query, listing.getPosition());
    List<Receipt> wide =
        page.receipts().stream().filter(each -> each.target().patient().isEmpty()).toList();
    Map<Long, Known> affected = wide.isEmpty() ? Map.of() : affected(wide, placesOf(asked));
    List<Long> perhaps = ids(wide, affected, Known.PERHAPS);
    List<Receipt> shown =
        page.receipts().stream().filter(r -> !anyApp || affected.get(r.id()) != Known.NO).toList();
    return new Found(
        shown,
        page.next(),
        placesOf(new Target(patient, asked.app(), "")).stream().map(listed::get).toList(),
        anyApp ? null : ids(wide, affected, Known.NO),
        perhaps.isEmpty() ? null : perhaps,
        null,
        datedAhead(shown));
  }

  private @Nullable List<AcceptedBy> datedAhead(List<Receipt> receipts) {
    List<AcceptedBy> times = new ArrayList<>();
    for (Receipt receipt : receipts) {
      Instant time = history.acceptedBy(receipt.revoke());
      if (time.isBefore(receipt.accepted().latest())) {
        times.add(new AcceptedBy(receipt.id(), time));
      }
    }
    return times.isEmpty() ? null : times;
  }

  private static List<Long> ids(List<Receipt> wide, Map<Long, Known> affected, Known known) {
    return wide.stream().map(Receipt::id).filter(id -> affected.get(id) == known).toList();
  }

  /** Whether each of these receipts, which name no patient, ended or held one of these grants. */
  private Map<Long, Known> affected(List<Receipt> wide, List<Integer> places) {
    boolean anyHold = wide.stream().anyMatch(each -> !each.action().revokes());
    Pasts pasts = new Pasts(anyHold ? places : List.of(), null);
    Set<Long> named = pasts.endingsOf(places);
    Long omitted = places.isEmpty() ? null : pasts.endings.omittedThrough();
    Map<String, List<GrantPast>> byApp = new HashMap<>();
    for (int i : anyHold ? places : List.<Integer>of()) {
      GrantPast past = pasts.of(i);
      for (String app : List.of("", listed.get(i).target().app())) {
        byApp.computeIfAbsent(app, _ -> new ArrayList<>()).add(past);
      }
    }
    Map<Long, Known> affected = new HashMap<>();
    for (Receipt receipt : wide) {
      Receipt subject =
          receipt.action() == Action.LIFT
              ? pasts.records.receipt(requireNonNull(receipt.hold()).closes())
              : receipt;
      Known known;
      if (named.contains(subject.id())) {
        known = Known.YES;
      } else if (omitted != null && subject.id() <= omitted) {
        known = Known.PERHAPS;
      } else if (subject.action().revokes()) {
        known = Known.NO;
      } else {
        known =
            byApp.getOrDefault(Texts.canonical(subject.target().app()), List.of()).stream()
                .map(past -> past.wasLiveAt(subject))
                .max(naturalOrder())
                .orElse(Known.NO);
      }
      affected.put(receipt.id(), known);
    }
    return affected;
  }

  /** A time before any of these grants was last given, or null if none is known. */
  private @Nullable Instant givenSince(List<Integer> places) {
    long millis =
        places.stream()
            .mapToLong(i -> listing.getListed(i).getRecord().getGrantedMillis())
            .min()
            .orElse(0);
    return millis == 0 ? null : Instant.ofEpochMilli(millis).minus(CLOCK_SLACK);
  }

  private List<Integer> placesOf(Target asked) {
    String app = Texts.canonical(asked.app());
    String scope = Texts.canonicalScope(asked.scope());
    return IntStream.range(0, listed.size())
        .filter(i -> app.isEmpty() || app.equals(listed.get(i).target().app()))
        .filter(i -> scope.isEmpty() || scope.equals(listed.get(i).target().scope()))
        .boxed()
        .toList();
  }

  /** The endings of every grant, and the holds since some time of those that need them. */
  private final class Pasts {
    final Endings endings = history.endings(patient, listing, Ledger.EPOCHS_SKIPPED_BY_RESTORE);
    final PastRecords records = new PastRecords(history, listing.getPosition(), endings.receipts());
    final @Nullable Long holdsOmittedThrough;
    private final Map<Integer, List<Revoke>> steps = new HashMap<>();

    Pasts(List<Integer> withHolds, @Nullable Instant since) {
      HoldSteps found =
          history.holdSteps(
              patient,
              withHolds.stream().map(listing::getListed).toList(),
              since,
              listing.getPosition());
      for (int i = 0; i < withHolds.size(); i++) {
        steps.put(withHolds.get(i), found.grants().get(i));
      }
      holdsOmittedThrough = found.omittedThrough();
    }

    GrantPast of(int place) {
      return new GrantPast(
          records,
          listing.getListed(place),
          endings.grants().get(place),
          endings.restoredAt().get(place),
          steps.getOrDefault(place, List.of()));
    }

    Set<Long> endingsOf(List<Integer> places) {
      Set<Long> ids = new HashSet<>();
      for (int i : places) {
        ids.addAll(endings.grants().get(i).certain());
        ids.addAll(endings.grants().get(i).perhaps());
      }
      return ids;
    }
  }
}
