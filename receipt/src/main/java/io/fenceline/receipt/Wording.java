package io.fenceline.receipt;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A receipt in plain words, for both readable forms. Every text in it is {@link Printable}. */
record Wording(String title, List<String> lead, List<Table> tables, List<String> notes) {
  static final String NOT_DELETED =
      "Stopped is not deleted. This does not say that copies made earlier were erased, or that data already sent elsewhere was recalled.";
  static final String ABSENT = "Declared, but not registered";
  private static final String FOR_READING =
      "This page is for reading. The proof is the full receipt as JSON, which \"fenceline verify\" checks with the cluster's public key.";

  /** A table without a header has a label and a value in each row. */
  record Table(String title, List<String> header, List<List<String>> rows) {
    Table {
      rows = rows.stream().map(row -> row.stream().map(Printable::of).toList()).toList();
    }
  }

  Wording {
    lead = lead.stream().map(Printable::of).toList();
    tables = tables.stream().filter(table -> !table.rows().isEmpty()).toList();
  }

  static Wording of(Receipt r, @Nullable RollCall call) {
    return of(r, call, true);
  }

  /** Unless {@code everyone}, it leaves out the components that stopped in the usual way. */
  static Wording of(Receipt r, @Nullable RollCall call, boolean everyone) {
    return of(r, call, everyone, r.components());
  }

  /** The compact form's tables, with what only the full form's components can add. */
  static Wording brief(Receipt full, @Nullable RollCall call) {
    return of(full.with(null, null), call, true, full.components());
  }

  private static Wording of(
      Receipt r, @Nullable RollCall call, boolean everyone, @Nullable List<Component> roster) {
    if (r.action() == HoldStep.Action.LIFT) {
      return ofLift(r);
    }
    boolean isHold = r.action() == HoldStep.Action.HOLD;
    ComponentTables tables = new ComponentTables(r, call);
    WeakGuards weak =
        WeakGuards.among(Stream.ofNullable(roster).flatMap(List::stream).map(Component::member));
    List<String> lead = new ArrayList<>();
    lead.add(subject(r.target()) + (isHold ? held(r) : effect(r)));
    if (r.action() == HoldStep.Action.REVOKE_AND_BAR) {
      lead.add("The app was also barred, so it gets no new grant until that bar is lifted.");
    }
    lead.add(standing(r, call) + unheard(r) + waited(r) + absence(r));
    if (r.recovery() != null) {
      lead.add(r.recovery().describe());
    }
    weak.warning().forEach(lead::add);
    if (roster == null && Boolean.FALSE.equals(r.fullyGuarded())) {
      lead.add("Some components were not fully guarded.");
    }
    if (roster == null && r.counts().total() > 0) {
      lead.add(
          "This short form does not show whether a component was observing or had no gate. The full receipt does.");
    }
    lead.addAll(List.of(WeakGuards.SCOPE, NOT_DELETED));
    return new Wording(
        "%s receipt %d: %s%s%s%s"
            .formatted(
                isHold ? "Hold" : "Revocation",
                r.id(),
                !r.isComplete()
                    ? "pending"
                    : r.restored() == null ? "complete" : "closed after a restore",
                isHold
                    ? (covered(r) == 0 ? ", but it held no live grant" : "")
                    : (r.endedNothing() ? ", but it ended no grant" : ""),
                r.absent() == null ? "" : "; declared components are absent",
                weak.titleSuffix()),
        lead,
        List.of(
            facts(r),
            absent(r),
            weak.table(),
            work(r),
            tables.hosts(),
            tables.silent(),
            tables.components(everyone)),
        notes(r, call, tables, weak));
  }

  /** A lift stops nothing, so the outcomes of its components say nothing. */
  private static Wording ofLift(Receipt r) {
    return new Wording(
        "Lift receipt %d: %s".formatted(r.id(), word(r.state())),
        Stream.concat(
                Stream.of(
                    isOfRecovery(r.target())
                        ? confirmed(covered(r))
                        : subject(r.target())
                            + " was freed of one hold, which covered "
                            + liveGrants(covered(r))
                            + "."
                            + mayBeBar(r),
                    "A grant that another hold covers stays held, and one that was revoked stays revoked. This does not say that any work stopped."),
                Stream.ofNullable(r.recovery()).map(Recovery::describe))
            .toList(),
        List.of(facts(r)),
        List.of(FOR_READING));
  }

  /** A lift does not say whether it closed a bar, under which no grant is live. */
  private static String mayBeBar(Receipt r) {
    return r.target().patient().isEmpty() && covered(r) == 0
        ? " The app can be granted again, unless it has another hold or bar."
        : "";
  }

  private static String confirmed(int grants) {
    return grants == 0
        ? "The recovery holds no grant any more, since each has ended or was confirmed before. This freed none."
        : "The consent system confirmed %s, which the recovery holds no longer. It holds the others as before."
            .formatted(liveGrants(grants));
  }

  private static String held(Receipt r) {
    if (isOfRecovery(r.target())) {
      return " was put on hold by a recovery. That covered %s. Nothing was revoked. No lift closes this hold: a grant's access returns only if the consent system confirms that grant."
          .formatted(liveGrants(covered(r)));
    }
    return " was put on hold. That covered %s%s. Nothing was revoked, and the access returns if the hold is lifted."
        .formatted(liveGrants(covered(r)), r.known() ? "" : ", so check the spelling");
  }

  private static int covered(Receipt r) {
    return Objects.requireNonNull(r.hold()).covered();
  }

  private static String liveGrants(int count) {
    return count + (count == 1 ? " live grant" : " live grants");
  }

  /** Since when no guarded work ran, and for a hold, until when. */
  private static String stopped(Receipt r) {
    return time(r.lastStale()) + (r.action().revokes() ? "" : ", for as long as the hold is open");
  }

  /** Only a recovery's hold, and the lifts that confirm its grants, name nobody. */
  private static boolean isOfRecovery(Target t) {
    return t.patient().isEmpty() && t.app().isEmpty();
  }

  private static String subject(Target t) {
    if (isOfRecovery(t)) {
      return "Every app's access to every patient's records";
    }
    String patient = "patient " + quote(t.patient());
    if (t.app().isEmpty()) {
      return "Every app's access to the records of " + patient;
    }
    String access = "The access of app " + quote(t.app()) + " to ";
    if (t.patient().isEmpty()) {
      return access + "every patient's records";
    }
    String scope = t.scope().isEmpty() ? "all" : "the " + quote(t.scope());
    return access + scope + " records of " + patient;
  }

  private static String effect(Receipt r) {
    if (!r.known() && r.recovery() != null) {
      return " was to be withdrawn, but no grant ended. The log knows of no such grant, so check the spelling. Any that was given in the recovery's gap is lost, and its tickets never work.";
    }
    if (!r.known() && r.id() >= Receipt.IDS_SKIPPED_BY_RESTORE) {
      return " was to be withdrawn, but no grant ended. The log knows of no such grant, so check the spelling. It was restored from a backup, which ended every grant and dropped those given after the backup.";
    }
    if (!r.known()) {
      return " was to be withdrawn, but no grant ended. No such access had ever been granted, so check the spelling.";
    }
    if (r.ended() == null) {
      return " was withdrawn.";
    }
    if (r.ended() == 0) {
      return " was to be withdrawn, but no grant ended. Every such grant had ended before, so check whether another was meant.";
    }
    return " was withdrawn. That ended " + liveGrants(r.ended()) + ".";
  }

  private static String standing(Receipt r, @Nullable RollCall call) {
    Counts c = r.counts();
    if (!r.isComplete()) {
      return "Not every component is accounted for yet: %d of %d are pending. Even so, no guarded work can read, copy or export data under this access after %s."
          .formatted(c.pending(), c.total(), stopped(r));
    }
    if (c.total() == 0) {
      return r.absent() == null
          ? "No component was registered, so there was nothing to stop."
          : "No component was registered.";
    }
    if (c.acknowledged() == 0) {
      String answers =
          call == null
              ? ""
              : "; %s confirmed; %s silent"
                  .formatted(number(call.counts().confirmed()), number(call.counts().silent()));
      return "All %s stopped%s. No guarded work read, copied or exported data under this access after %s."
          .formatted(number(c.total()), answers, stopped(r));
    }
    return "Every registered component has stopped. Of %d, %d acknowledged and %d %s fenced off. No guarded work read, copied or exported data under this access after %s."
        .formatted(
            c.total(), c.acknowledged(), c.fenced(), c.fenced() == 1 ? "was" : "were", stopped(r));
  }

  static String unheard(Receipt r) {
    long expired =
        r.components() != null
            ? r.components().stream().filter(c -> c.cause() == Cause.LEASE_EXPIRED).count()
            : r.expiredHosts().stream().mapToLong(ExpiredHost::components).sum()
                + r.fenced().stream().filter(c -> c.cause() == Cause.LEASE_EXPIRED).count();
    if (expired == 0 || !r.isComplete()) {
      return "";
    }
    if (r.expiredHosts().stream().mapToLong(ExpiredHost::components).sum() == r.counts().total()) {
      return " No host reported in time, so every component was stopped by the end of its lease.";
    }
    return " %s%s did not report in time, and %s stopped by the end of a lease."
        .formatted(
            r.components() == null && r.isAbridged() ? "At least " : "",
            number(expired),
            expired == 1 ? "was" : "were");
  }

  static String waited(Receipt r) {
    List<OpenWork> work = openWork(r);
    if (work.isEmpty()) {
      return "";
    }
    boolean cut = r.proof() == null && work.size() == Receipt.LIST_LIMIT;
    long killed = work.stream().filter(each -> each.killedBy() != null).count();
    return " %s%s still had work open, which the receipt waited for%s."
        .formatted(
            cut ? "At least " : "",
            number(work.size()),
            killed == 0
                ? ""
                : "; %s %s killed".formatted(number(killed), killed == 1 ? "was" : "were"));
  }

  /** The full form has the seal, so there the list is whole. */
  private static List<OpenWork> openWork(Receipt r) {
    return r.components() == null || r.proof() == null
        ? r.openWork()
        : OpenWork.of(Roster.of(r.components()), r.proof().seal().openWork()).toList();
  }

  private static Table work(Receipt r) {
    return new Table(
        "Components that had work open",
        List.of("name", "stopped by", "how", "owner", "host"),
        openWork(r).stream()
            .map(w ->
                List.of(
                    w.component().name(),
                    w.stoppedBy() == null
                        ? "-"
                        : time(Collections.min(List.of(w.stoppedBy(), r.lastStale()))),
                    how(w),
                    w.component().owner(),
                    w.component().host()))
            .toList());
  }

  private static String how(OpenWork work) {
    if (work.killedBy() != null) {
      return "killed at its deadline, by " + time(work.killedBy());
    }
    return work.liftedBy() == null
        ? "its work ended, or ran out of time"
        : "its work may have gone on, as the hold was lifted by " + time(work.liftedBy());
  }

  static String absence(Receipt r) {
    return r.absent() == null
        ? ""
        : " Declared components that were not registered, and that this receipt cannot speak for: %s."
            .formatted(
                r.format() < Absent.FIRST_FORMAT_COUNTING_ONCE
                    ? r.absent().sumInWords()
                    : r.absent().inWords());
  }

  /** The full form has every declaration, so there the list is whole. */
  private static Table absent(Receipt r) {
    Absent absent = r.absent();
    boolean cut = absent != null && absent.mayBeAbridged();
    if (absent != null
        && r.components() != null
        && r.proof() != null
        && r.proof().declared() != null) {
      absent = Roster.of(r.components()).declaring(r.proof().declared()).allAbsent();
      cut = false;
    }
    List<List<String>> rows = new ArrayList<>();
    if (absent != null) {
      for (Absent.Shortfall each : absent.declarations()) {
        Declaration declared = each.declared();
        rows.add(
            List.of(
                declared.subject(),
                "" + declared.count(),
                "" + each.registered(),
                declared.owner()));
      }
      if (cut) {
        rows.add(List.of("(perhaps more in the full receipt)", "", "", ""));
      }
    }
    return new Table(ABSENT, List.of("declared", "must be", "registered", "owner"), rows);
  }

  private static Table facts(Receipt r) {
    HoldStep hold = r.hold();
    boolean stops = r.action() != HoldStep.Action.LIFT;
    return new Table(
        "Details",
        List.of(),
        Stream.of(
                List.of("Case", Objects.requireNonNullElse(r.caseReference(), "")),
                List.of("Reason", hold == null ? "" : hold.reason()),
                List.of(
                    isOfRecovery(r.target()) ? "Frees them of hold" : "Closes hold",
                    hold == null || hold.closes() == 0 ? "" : "" + hold.closes()),
                List.of("Asked for by", r.requester()),
                List.of("Requested", requested(r)),
                List.of("Accepted", moment(r.accepted())),
                List.of("Completed", r.completed() == null ? "not yet" : moment(r.completed())),
                List.of("Last stale moment", stops ? time(r.lastStale()) : ""),
                List.of("Promised bound", stops ? r.boundMillis() + " ms after acceptance" : ""),
                List.of("Epoch", r.action().revokes() ? Integer.toString(r.epoch()) : ""),
                List.of("Registry version", Long.toString(r.registryVersion())),
                List.of("Cluster", r.cluster()))
            .filter(row -> !row.get(1).isEmpty())
            .toList());
  }

  private static List<String> notes(
      Receipt r, @Nullable RollCall call, ComponentTables tables, WeakGuards weak) {
    List<String> notes = new ArrayList<>(weak.meanings());
    if (r.restored() != null) {
      notes.add(
          "Restored: this revoke was pending in the backup that the cluster was restored from. If you hold a receipt with this number from before the restore, that one says what happened.");
    }
    if (r.counts().acknowledged() > 0) {
      notes.add(
          "Acknowledged: the component itself confirmed the revoke, and by then had no work open under it.");
    }
    Stream.of(
            tables.listed().map(Component::cause),
            r.expiredHosts().stream().map(unused -> Cause.LEASE_EXPIRED),
            Stream.of(Cause.BLOCKED_AT_HOST).filter(unused -> r.counts().blocked() > 0),
            Stream.ofNullable(call)
                .flatMap(c -> c.silent().stream())
                .map(Component::cause)
                .filter(why -> r.components() == null || why != Cause.BARRED))
        .flatMap(causes -> causes)
        .filter(Objects::nonNull)
        .distinct()
        .sorted()
        .map(Wording::meaning)
        .forEach(notes::add);
    if (!r.expiredHosts().isEmpty()) {
      notes.add(
          "Work may also have been open on a host whose lease expired, which could not report it. It had stopped by the last stale moment.");
    }
    if (call != null) {
      notes.add(
          "Answered: the component itself confirmed the revoke by the roll call, at "
              + time(call.statement().at().latest())
              + (r.isComplete() ? ". A silent one has stopped all the same." : "."));
    } else if (r.hasRollCall()) {
      notes.add(
          "The roll call, a separate attachment, says which components confirmed it themselves.");
    }
    if (r.components() == null && (r.isAbridged() || !r.expiredHosts().isEmpty())) {
      notes.add("Not every fenced component is named here. The full receipt lists them all.");
    }
    if (!r.action().revokes()) {
      notes.replaceAll(note -> note.replace("revoke", "hold"));
    }
    notes.add(FOR_READING);
    return notes;
  }

  private static String meaning(Cause cause) {
    return switch (cause) {
      case BARRED ->
          "Barred: it did not answer in time, but it can start no work under this access.";
      case BLOCKED_AT_HOST ->
          "Blocked at its host: any work of it under this access had ended by the last stale moment, and its host lets it start no more. This is the usual way to stop.";
      case EXITED -> "Exited: its process had ended.";
      case RELEASED -> "Released: it had shut down its guard, and so can do no guarded work.";
      case LEASE_EXPIRED ->
          "Lease expired: its permission to work ran out, and it gets no more without learning of this revoke.";
    };
  }

  static String word(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  /** The request came first, so the acceptance bounds it where its own clock was less exact. */
  private static String requested(Receipt r) {
    Moment own = r.requested();
    Instant accepted = r.accepted().latest();
    return own.earliest().isAfter(accepted)
        ? "before its acceptance, though its node's clock said " + moment(own)
        : moment(new Moment(own.earliest(), Collections.min(List.of(own.latest(), accepted))));
  }

  private static String moment(Moment moment) {
    long micros = TimeUnit.MICROSECONDS.convert(moment.uncertainty());
    return time(moment.latest())
        + (micros == 0
            ? ""
            : String.format(Locale.ROOT, ", or up to %.3f ms earlier", micros / 1e3));
  }

  static String number(long count) {
    return String.format(Locale.ROOT, "%,d", count);
  }

  static String time(Instant time) {
    return Time.Writer.text(time).replace('T', ' ').replace("Z", " UTC");
  }

  /** A name cannot close its own quotes and pass for part of the sentence. */
  static String quote(String name) {
    return "\"" + name.replace("\\", "\\\\").replace("\"", "\\\"") + "\"";
  }
}
