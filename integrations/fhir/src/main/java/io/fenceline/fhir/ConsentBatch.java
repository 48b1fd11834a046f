package io.fenceline.fhir;

import static java.util.function.Predicate.not;

import com.fasterxml.jackson.databind.JsonNode;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Recovered;
import java.time.Clock;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Consents, and Bundles of them, that are all read before any is applied. It serves the {@code
 * fenceline consent} command.
 */
public final class ConsentBatch {
  /** What the caller knows of the Consents, or wants of the run. */
  public enum Option {
    /** Only report what would change. */
    DRY_RUN,
    /** They are newer than any end that a live grant has. */
    EXTEND,
    /** They are a whole export, and newer than whatever they cannot be ordered against. */
    OVERRULE,
    /** They are a whole export, so no withdrawal among them waits for a replacement. */
    WHOLE,
    /** The grants that they leave in doubt stand. */
    RELEASE
  }

  /** The address of a Consent, or of one of its versions, on any server. */
  private static final Pattern ADDRESS =
      Pattern.compile("(?:[^?]*/)?Consent/(%s)(?:/_history/(%<s))?".formatted(References.ID));

  private static final Pattern ETAG = Pattern.compile("(?:W/)?\"(.*)\"");

  private static final String LACKS_A_PAGE =
      "their links or their total show that a page is missing, which may hold a denial; give all pages to one command";

  private final ConsentReader reader;
  private final Outcome outcome;
  private final List<Given> versions = new ArrayList<>();
  private final Pages pages = new Pages();
  private final Map<RefusedDenial, String> refusedDenials = new LinkedHashMap<>();
  private final List<Consent> closedDenials = new ArrayList<>();
  private boolean onlyPages = true;
  private boolean showsDeletions;
  private @Nullable Instant exported;

  /** Dates without a time are taken to be in the clock's zone. */
  public ConsentBatch(Clock clock, Outcome outcome) {
    this.reader = new ConsentReader(clock);
    this.outcome = outcome;
  }

  /** Reads a Consent or a Bundle, and reports whatever in it is refused. */
  public void add(String place, JsonNode resource) {
    onlyPages &= Pages.isPage(resource);
    read(place, resource);
  }

  /** Says when the export began. Its pages' own times count instead if they are earlier. */
  public void exportedAt(Instant began) {
    if (began.isAfter(Instant.now().plusSeconds(ConsentReader.CLOCK_SLACK_SECONDS))) {
      throw new IllegalArgumentException("an export cannot have begun in the future, at " + began);
    }
    exported = began;
  }

  private @Nullable Instant began() {
    Instant stated = pages.began();
    if (exported != null) {
      return stated.isBefore(exported) ? stated : exported;
    }
    return onlyPages && pages.allHaveTimes() && !stated.isAfter(Instant.now()) ? stated : null;
  }

  private void read(String place, JsonNode resource) {
    if (!resource.path("resourceType").asText().equals("Bundle")) {
      take(place, new Element("Consent", resource), ConsentReader.Envelope.NONE);
      return;
    }
    JsonNode entries = resource.path("entry");
    if (!entries.isArray() && !entries.isMissingNode()) {
      refuse(place, "Bundle.entry must be a list");
      return;
    }
    pages.add(resource);
    for (int i = 0; i < entries.size(); i++) {
      String entryPlace = place + ", entry " + (i + 1);
      try {
        addEntry(entryPlace, new Element("Bundle.entry", entries.get(i)));
      } catch (UnsupportedConsentException unsupported) {
        refuse(entryPlace, String.valueOf(unsupported.getMessage()));
      }
    }
  }

  /** Brings the log in line with all that was added, or only reports what that would change. */
  public void apply(FencelineClient client, Set<Option> options, Executor threads) {
    Reconciler.Mode mode =
        options.contains(Option.DRY_RUN) ? Reconciler.Mode.DRY_RUN : Reconciler.Mode.APPLY;
    Export export = export(options);
    Roster roster =
        source(options) == SourceFacts.Source.WHOLE
                && !options.contains(Option.OVERRULE)
                && !pages.areForSomePatients()
                && !showsDeletions
            ? new Roster(client, versions, export.began(), threads)
            : new Roster(client, List.of(), null, threads);
    if (roster.lacksMost() && export.began() != null) {
      outcome.unmet(
          new Outcome.Unmet("the export", Outcome.Kind.DOUBTFUL, null, Roster.LACKS_MOST));
    }
    SourceFacts facts =
        new SourceFacts(
            (id, grant) -> options.contains(Option.EXTEND),
            id -> options.contains(Option.OVERRULE),
            source(options),
            options.contains(Option.RELEASE),
            export.with(unseenSince(client, export), roster.vanished()));
    if (facts.source() == SourceFacts.Source.LACKS_PAGES) {
      outcome.unmet(new Outcome.Unmet("the Bundles", Outcome.Kind.DOUBTFUL, null, LACKS_A_PAGE));
    }
    Reconciler reconciler = new Reconciler(client, mode, facts, outcome);
    refusedDenials.forEach(reconciler::doubt);
    if (facts.source() == SourceFacts.Source.WHOLE
        && options.contains(Option.WHOLE)
        && exported != null
        && !pages.areForSomePatients()) {
      reconciler.settleEveryHold();
    }
    reconciler.visit(roster.patientsOfVanished());
    reconciler.run(versions, threads);
    if (mode == Reconciler.Mode.APPLY) {
      roster.save();
    }
  }

  private Instant unseenSince(FencelineClient client, Export export) {
    Map<String, Instant> rewritten = new LinkedHashMap<>();
    for (Given given : versions) {
      Consent one = given.consent();
      if (!showsDeletions
          && !one.id().isEmpty()
          && !one.permits().isEmpty()
          && one.version().number() != 1
          && export.mayOverlap(one.version())) {
        rewritten.put(one.id(), one.decided().first());
      }
    }
    Batches.untilDone(
        rewritten.keySet(),
        Runnable::run,
        some -> {
          IdRecord.store(client).read(some).stream()
              .filter(known ->
                  known.value().patients().values().stream().anyMatch(not(export::mayOverlap)))
              .forEach(known -> rewritten.remove(known.name()));
          return Set.of();
        });
    return rewritten.values().stream().min(Instant::compareTo).orElse(Instant.MAX);
  }

  private Export export(Set<Option> options) {
    Instant now = Instant.now();
    Instant newest =
        versions.stream()
            .map(one -> one.consent().version().written())
            .filter(now::isAfter)
            .max(Instant::compareTo)
            .orElse(Instant.EPOCH);
    Set<String> named =
        versions.stream().map(one -> one.consent().patient()).collect(Collectors.toSet());
    boolean overrules = options.contains(Option.OVERRULE);
    Predicate<String> covers =
        overrules || !pages.areForSomePatients() ? patient -> true : named::contains;
    return new Export(
        began(),
        exported != null,
        newest,
        pages.areSeveral(),
        showsDeletions,
        covers,
        Instant.MAX,
        Set.of());
  }

  private SourceFacts.Source source(Set<Option> options) {
    if (options.contains(Option.OVERRULE)) {
      return SourceFacts.Source.WHOLE;
    }
    if (pages.areIncomplete()) {
      return SourceFacts.Source.LACKS_PAGES;
    }
    // Without a time, nothing shows whether a withdrawal was written between two pages.
    return (onlyPages && pages.areUnfiltered() && (began() != null || !pages.areSeveralOfASearch()))
            || options.contains(Option.WHOLE)
        ? SourceFacts.Source.WHOLE
        : SourceFacts.Source.PERHAPS_A_PART;
  }

  /**
   * Takes all that was added for a whole export, and says since when each of its grants has stood.
   */
  public Stream<Recovered.Standing> standing(Instant exported) {
    if (pages.areIncomplete()) {
      throw new IllegalArgumentException("the Bundles confirm nothing, since " + LACKS_A_PAGE);
    }
    List<RefusedDenial> active =
        refusedDenials.keySet().stream().filter(one -> !one.onlyWithdraws()).toList();
    return new UnbrokenPermits(versions, active, closedDenials, exported).rows();
  }

  private void addEntry(String place, Element entry) {
    entry.get("modifierExtension").requireAbsent();
    Element method = entry.get("request").get("method");
    method.require(
        method.text().matches("|GET|POST|PUT|DELETE")
            || entry.json().at("/resource/status").isTextual(),
        "must be POST, PUT or DELETE; load the Consent as the server has stored it");
    Element status = entry.get("response").get("status");
    status.require(
        status.text().matches(method.text().equals("DELETE") ? "|2.*|410.*" : "|2.*"),
        "says that the server did not take this");
    ConsentReader.Envelope envelope = envelope(entry);
    Element resource = new Element("Consent", entry.get("resource").json());
    String type = resource.get("resourceType").text();
    if (method.text().equals("DELETE")) {
      entry
          .get("request")
          .get("url")
          .require(!envelope.id().isEmpty(), "must be Consent/ and an id, to be deleted");
      versions.add(new Given(place, reader.deletion(envelope)));
      showsDeletions = true;
    } else if (type.equals("Bundle")) {
      read(place, resource.json());
    } else if (type.equals("Consent")
        || !entry.get("search").get("mode").text().equals("include")) {
      take(place, resource, envelope);
    }
  }

  /** In a history, a deletion has only this to say which version it is. */
  private static ConsentReader.Envelope envelope(Element entry) {
    String id = "";
    String version = "";
    for (Element address : List.of(entry.get("fullUrl"), entry.get("request").get("url"))) {
      Matcher parts = ADDRESS.matcher(address.text());
      if (parts.matches()) {
        id = parts.group(1);
        version = parts.group(2) == null ? version : parts.group(2);
      }
    }
    Element response = entry.get("response");
    Matcher etag = ETAG.matcher(response.get("etag").text());
    return new ConsentReader.Envelope(
        id, etag.matches() ? etag.group(1) : version, response.get("lastModified").instant());
  }

  private void take(String place, Element resource, ConsentReader.Envelope envelope) {
    reader.onceDenied(resource, envelope).ifPresent(closedDenials::add);
    try {
      versions.add(reader.read(place, resource, envelope));
    } catch (UnsupportedConsentException unsupported) {
      refuse(place, String.valueOf(unsupported.getMessage()));
      Optional<Consent> rest = reader.refused(resource, envelope);
      rest.ifPresent(left -> versions.add(new Given(place, left)));
      reader.mayWithdraw(resource, envelope).ifPresent(one -> refusedDenials.put(one, place));
      reader
          .mayDeny(resource, envelope)
          .ifPresent(denial -> {
            refusedDenials.put(denial, place);
            // By this, a deletion of the Consent finds the patient.
            if (rest.stream().allMatch(left -> left.permits().isEmpty())) {
              versions.add(
                  new Given(
                      place, Consent.empty(denial.id(), denial.patient(), denial.version(), true)));
            }
          });
    }
  }

  private void refuse(String place, String why) {
    outcome.unmet(new Outcome.Unmet(place, Outcome.Kind.REFUSED, null, why));
  }
}
