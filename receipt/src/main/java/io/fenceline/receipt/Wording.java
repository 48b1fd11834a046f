package io.fenceline.receipt;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A receipt in plain words, for both readable forms. Every text in it is {@link Printable}. */
record Wording(String title, List<String> lead, List<Table> tables, List<String> notes) {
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

  static Wording of(Receipt r) {
    return new Wording(
        "Revocation receipt %d: %s%s"
            .formatted(
                r.id(),
                r.isComplete() ? "complete" : "pending",
                r.endedNothing() ? ", but it ended no grant" : ""),
        List.of(
            subject(r),
            standing(r),
            "Stopped is not deleted. This receipt does not say that copies made earlier were erased, or that data already sent elsewhere was recalled."),
        List.of(facts(r), hosts(r), components(r)),
        notes(r));
  }

  private static String subject(Receipt r) {
    Target t = r.target();
    String withdrawn;
    if (t.app().isEmpty()) {
      withdrawn = "Every app's access to the records of patient " + quote(t.patient());
    } else if (t.patient().isEmpty()) {
      withdrawn = "The access of app " + quote(t.app()) + " to every patient's records";
    } else if (t.scope().isEmpty()) {
      withdrawn =
          "The access of app "
              + quote(t.app())
              + " to all records of patient "
              + quote(t.patient());
    } else {
      withdrawn =
          "The access of app "
              + quote(t.app())
              + " to the "
              + quote(t.scope())
              + " records of patient "
              + quote(t.patient());
    }
    return withdrawn + effect(r);
  }

  private static String effect(Receipt r) {
    if (!r.known()) {
      return " was to be withdrawn, but no grant ended. No such access had ever been granted, so check the spelling.";
    }
    if (r.ended() == null) {
      return " was withdrawn.";
    }
    if (r.ended() == 0) {
      return " was to be withdrawn, but no grant ended. Every such grant had ended before, so check whether another was meant.";
    }
    return " was withdrawn. That ended %d live %s."
        .formatted(r.ended(), r.ended() == 1 ? "grant" : "grants");
  }

  private static String standing(Receipt r) {
    Counts c = r.counts();
    if (!r.isComplete()) {
      return "Not every component is accounted for yet: %d of %d are pending. Even so, none can read, copy or export data under this access after %s."
          .formatted(c.pending(), c.total(), time(r.lastStale()));
    }
    if (c.total() == 0) {
      return "No component was registered, so there was nothing to stop.";
    }
    return "Every registered component has stopped. Of %d, %d acknowledged and %d %s fenced off. None read, copied or exported data under this access after %s."
        .formatted(
            c.total(),
            c.acknowledged(),
            c.fenced(),
            c.fenced() == 1 ? "was" : "were",
            time(r.lastStale()));
  }

  private static Table facts(Receipt r) {
    return new Table(
        "Details",
        List.of(),
        List.of(
            List.of("Asked for by", r.requester()),
            List.of("Requested", moment(r.requested())),
            List.of("Accepted", moment(r.accepted())),
            List.of("Completed", r.completed() == null ? "not yet" : moment(r.completed())),
            List.of("Last stale moment", time(r.lastStale())),
            List.of("Promised bound", r.boundMillis() + " ms after acceptance"),
            List.of("Epoch", Integer.toString(r.epoch())),
            List.of("Registry version", Long.toString(r.registryVersion())),
            List.of("Cluster", r.cluster())));
  }

  private static Table hosts(Receipt r) {
    return new Table(
        "Hosts whose lease expired",
        List.of("host", "components fenced"),
        r.expiredHosts().stream()
            .map(h -> List.of(h.host(), Integer.toString(h.components())))
            .toList());
  }

  /** The exceptions come first, since they are what a reader looks for. */
  private static Table components(Receipt r) {
    return new Table(
        r.components() == null ? "Fenced components" : "Components",
        List.of("name", "outcome", "kind", "owner", "host", "enforcement"),
        listed(r)
            .sorted(Comparator.comparing(Component::outcome).reversed())
            .map(c -> List.of(c.name(), outcome(c), c.kind(), c.owner(), c.host(), c.enforcement()))
            .toList());
  }

  private static List<String> notes(Receipt r) {
    List<String> notes = new ArrayList<>();
    if (r.counts().acknowledged() > 0) {
      notes.add(
          "Acknowledged: the component itself confirmed the revoke, and had no work open under it.");
    }
    Stream.concat(
            listed(r).map(Component::cause).filter(Objects::nonNull),
            r.expiredHosts().stream().map(_ -> Cause.LEASE_EXPIRED))
        .distinct()
        .sorted()
        .map(Wording::meaning)
        .forEach(notes::add);
    if (r.components() == null && r.isAbridged()) {
      notes.add("Not every fenced component is shown here. The full receipt lists them all.");
    }
    notes.add(
        "This page is for reading. The proof is the full receipt as JSON, which \"fenceline verify\" checks with the cluster's public key.");
    return notes;
  }

  private static String meaning(Cause cause) {
    return switch (cause) {
      case BARRED ->
          "Barred: it did not answer in time, but it had no work open under this access and can start none.";
      case BLOCKED_AT_HOST ->
          "Blocked at its host: it had no work open under this access, and its host lets it start none. This is the usual way to stop.";
      case EXITED -> "Exited: its process had ended.";
      case RELEASED -> "Released: it had shut down its guard, and so can do no guarded work.";
      case LEASE_EXPIRED ->
          "Lease expired: its permission to work ran out, and it gets no more without learning of this revoke.";
    };
  }

  private static Stream<Component> listed(Receipt r) {
    return Objects.requireNonNullElse(r.components(), r.fenced()).stream();
  }

  private static String outcome(Component c) {
    return word(c.outcome()) + (c.cause() == null ? "" : ": " + word(c.cause()));
  }

  private static String word(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  private static String moment(Moment moment) {
    long micros = TimeUnit.MICROSECONDS.convert(moment.uncertainty());
    return time(moment.latest())
        + (micros == 0
            ? ""
            : String.format(Locale.ROOT, ", or up to %.3f ms earlier", micros / 1e3));
  }

  private static String time(Instant time) {
    return Time.Writer.text(time).replace('T', ' ').replace("Z", " UTC");
  }

  /** A name cannot close its own quotes and pass for part of the sentence. */
  private static String quote(String name) {
    return "\"" + name.replace("\\", "\\\\").replace("\"", "\\\"") + "\"";
  }
}
