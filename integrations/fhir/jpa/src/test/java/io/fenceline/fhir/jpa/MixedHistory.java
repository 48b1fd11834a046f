package io.fenceline.fhir.jpa;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import ca.uhn.fhir.context.FhirContext;
import ca.uhn.fhir.jpa.api.dao.IFhirResourceDao;
import ca.uhn.fhir.rest.api.server.SystemRequestDetails;
import ca.uhn.fhir.rest.api.server.SystemRestfulResponse;
import ca.uhn.fhir.rest.server.exceptions.UnprocessableEntityException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.fhir.ConsentBatch;
import io.fenceline.fhir.Outcome;
import io.fenceline.receipt.Target;
import java.io.IOException;
import java.time.Clock;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.hl7.fhir.r4.model.Consent;
import org.hl7.fhir.r4.model.Consent.ConsentState;
import org.hl7.fhir.r4.model.DateTimeType;
import org.hl7.fhir.r4.model.IdType;
import org.hl7.fhir.r4.model.InstantType;
import org.jspecify.annotations.Nullable;

/**
 * One patient's generated decisions about one grant: in files, on a HAPI server and in a portal. It
 * knows when each was really made, and checks every step against that.
 */
final class MixedHistory {
  private static final Instant NEVER = Instant.MAX;
  private static final List<Instant> ENDS =
      List.of(NEVER, Instant.parse("2035-01-01T00:00:00Z"), Instant.parse("2045-01-01T00:00:00Z"));

  private enum Kind {
    PERMIT,
    DENIAL,
    INACTIVE,
    DELETED
  }

  private enum Source {
    HAPI,
    FULL_META,
    NUMBER_ONLY,
    TIME_ONLY,
    NO_META
  }

  private record Statement(Kind kind, Instant ends, Instant dated) {}

  private record Version(int consent, int number, Instant written, Statement says) {}

  /** How often each rule applied, so that a test can tell that it checked something. */
  final Map<String, Integer> checked = new HashMap<>();

  private final FencelineClient client;
  private final IFhirResourceDao<Consent> server;
  private final Consent sample;
  private final Target grant;
  private final Random random;
  private final List<Source> sources = new ArrayList<>();
  private final List<String> trace = new ArrayList<>();
  private final Map<Integer, Version> newest = new HashMap<>();
  private final List<Version> loaded = new ArrayList<>();

  /** Written in their source, and not yet exported. */
  private final Map<Integer, Version> late = new HashMap<>();

  private Instant revokedInPortal = Instant.EPOCH;
  private Instant lastDecision = Instant.EPOCH;
  private Instant endedByWithdrawal = Instant.EPOCH;
  private @Nullable Instant madeInPortal;
  private boolean holdWasNamed;

  /** The sample is a permit of that grant. */
  MixedHistory(
      FencelineClient client,
      IFhirResourceDao<Consent> server,
      Consent sample,
      Target grant,
      Random random) {
    this.client = client;
    this.server = server;
    this.sample = sample;
    this.grant = grant;
    this.random = random;
    for (int i = 1 + random.nextInt(3); i > 0; i--) {
      sources.add(random.nextBoolean() ? Source.HAPI : pick(List.of(Source.values())));
    }
    trace.add(sources.toString());
  }

  void step() throws IOException, InterruptedException {
    int consent = random.nextInt(sources.size());
    int choice = random.nextInt(10);
    if (choice < 3) {
      inPortal();
    } else if (late.containsKey(consent)) {
      take(Objects.requireNonNull(late.remove(consent)), false);
    } else if (choice < 5 && newest.containsKey(consent)) {
      repeat(consent);
    } else {
      decide(consent);
    }
    // Each step is later than the last on every clock, and to the millisecond.
    for (var listed : await(client.grantsOf(new Target(grant.patient(), "", "")))) {
      while (listed.granted() != null && !Instant.now().isAfter(listed.granted())) {
        Thread.sleep(2);
      }
    }
    Thread.sleep(3);
  }

  private void inPortal() {
    if (state().ticket() != null) {
      trace.add("the portal revokes");
      revokedInPortal = Instant.now();
      client.revoke(grant).await();
      madeInPortal = null;
    }
    if (random.nextInt(4) > 0) {
      trace.add("the portal grants");
      madeInPortal = Instant.now();
      await(client.grant(new Grant(grant, state().epoch())));
    }
  }

  /** Stores the newest version again, or loads an export that was loaded before. */
  private void repeat(int consent) throws IOException {
    Version version = Objects.requireNonNull(newest.get(consent));
    GrantState before = state();
    if (sources.get(consent) != Source.HAPI && random.nextBoolean()) {
      load(pick(loaded.stream().filter(one -> one.consent == consent).toList()));
    } else if (version.says.kind != Kind.DELETED) {
      boolean touched = sources.get(consent) != Source.HAPI || random.nextBoolean();
      Version again = new Version(consent, version.number + (touched ? 1 : 0), now(), version.says);
      if (send(again) != Answer.REFUSED) {
        remember(again);
      }
    }
    count("repeats");
    assertThat(state())
        .as("a repeat changes nothing: %s", trace)
        .returns(before.ticket(), GrantState::ticket)
        .returns(before.ends(), GrantState::ends);
  }

  private void decide(int consent) throws IOException {
    Version last = newest.get(consent);
    boolean onServer = sources.get(consent) == Source.HAPI;
    boolean gave = last != null && last.says.kind == Kind.PERMIT;
    Kind kind =
        !gave && random.nextInt(4) > 0
            ? Kind.PERMIT
            : Kind.values()[random.nextInt(onServer && gave ? 4 : 3)];
    Instant dated =
        random.nextInt(3) == 0
            ? now()
            : last == null
                ? now().minusSeconds(86_400L * (1 + random.nextInt(9)))
                : last.says.dated;
    Statement says = new Statement(kind, kind == Kind.PERMIT ? pick(ENDS) : NEVER, dated);
    Version version = new Version(consent, last == null ? 1 : last.number + 1, now(), says);
    if (!onServer && random.nextInt(5) == 0) {
      late.put(consent, version);
    } else {
      take(version, true);
    }
  }

  private void take(Version version, boolean atOnce) throws IOException {
    Version last = newest.get(version.consent);
    boolean seen = loaded.stream().anyMatch(one -> looksAlike(one, version));
    GrantState before = state();
    Answer answer = send(version);
    GrantState after = state();
    if (answer == Answer.REFUSED) {
      count("refusals");
      assertThat(after).as("a refused write changes nothing: %s", trace).isEqualTo(before);
      return;
    }
    remember(version);
    if (last == null || !last.says.equals(version.says)) {
      // Only a number shows that a version is the first, and so may be an old record's import.
      boolean first = last == null && sources.get(version.consent) != Source.TIME_ONLY;
      Instant decided = first ? version.says.dated : version.written;
      lastDecision = decided.isAfter(lastDecision) ? decided : lastDecision;
    }
    if (atOnce && !seen && answer == Answer.SILENT) {
      checkNothingWithdrawnIsLive(last, version, after);
    }
    checkNoNewerGrantEnded(before, after);
    checkNothingCameBack(last, version, before, after);
    if (after.ticket() == null) {
      madeInPortal = null;
    }
    if (before.ticket() != null && after.ticket() == null) {
      endedByWithdrawal = version.says.kind == Kind.DENIAL ? Instant.EPOCH : version.written;
    } else if (after.ticket() != null) {
      endedByWithdrawal = Instant.EPOCH;
    }
  }

  private void checkNothingWithdrawnIsLive(
      @Nullable Version last, Version version, GrantState after) {
    Statement says = version.says;
    boolean gave = last != null && last.says.kind == Kind.PERMIT;
    boolean deniesAnew =
        last == null
            ? !says.dated.isBefore(version.written.minusSeconds(3_600))
            : last.says.kind != Kind.DENIAL;
    if (says.kind == Kind.DENIAL && deniesAnew) {
      count("denials");
      assertThat(after.ticket()).as("a denial ends the grant or is named: %s", trace).isNull();
    } else if (gave
        && (says.kind != Kind.PERMIT
            || says.ends.isBefore(Objects.requireNonNull(last).says.ends))) {
      count("withdrawals and earlier ends");
      Instant until =
          permitsSince(revokedInPortal)
              .map(Statement::ends)
              .reduce(says.kind == Kind.PERMIT ? says.ends : Instant.EPOCH, MixedHistory::later);
      assertThat(lastsUntil(after))
          .as("what is withdrawn ends or is named: %s", trace)
          .isBeforeOrEqualTo(until);
    }
  }

  private void checkNoNewerGrantEnded(GrantState before, GrantState after) {
    if (madeInPortal != null && madeInPortal.isAfter(lastDecision)) {
      count("older records");
      assertThat(after)
          .as("no older record ends a grant: %s", trace)
          .usingRecursiveComparison()
          .ignoringFields("hold")
          .isEqualTo(before);
    }
  }

  private void checkNothingCameBack(
      @Nullable Version last, Version version, GrantState before, GrantState after) {
    if (before.ticket() != null || after.ticket() == null) {
      return;
    }
    count("grants");
    boolean liftsDenial = last != null && last.says.kind == Kind.DENIAL;
    Instant since =
        sources.get(version.consent) == Source.HAPI && !liftsDenial
            ? later(revokedInPortal, endedByWithdrawal)
            : revokedInPortal;
    assertThat(permitsSince(since)).as("only a newer permit grants again: %s", trace).isNotEmpty();
  }

  private Stream<Statement> permitsSince(Instant time) {
    return newest.values().stream()
        .map(Version::says)
        .filter(says -> says.kind == Kind.PERMIT && says.dated.isAfter(time));
  }

  /** Without meta, nothing tells a version from an earlier one that said the same. */
  private boolean looksAlike(Version one, Version other) {
    return sources.get(one.consent) == Source.NO_META
        && one.consent == other.consent
        && one.says.equals(other.says);
  }

  private void remember(Version version) {
    newest.put(version.consent, version);
    loaded.add(version);
  }

  private enum Answer {
    SILENT,
    NAMED,
    REFUSED
  }

  private Answer send(Version version) throws IOException {
    boolean wasHeld = state().hold() != null;
    holdWasNamed = false;
    Answer answer = deliver(version);
    assertThat(wasHeld || holdWasNamed || state().hold() == null)
        .as("no hold begins in silence: %s", trace)
        .isTrue();
    return answer;
  }

  private Answer deliver(Version version) throws IOException {
    if (sources.get(version.consent) != Source.HAPI) {
      return load(version);
    }
    SystemRequestDetails request = new SystemRequestDetails();
    request.setResponse(new SystemRestfulResponse(request));
    Consent resource = resource(version);
    try {
      if (version.says.kind == Kind.DELETED) {
        server.delete(resource.getIdElement(), request);
      } else {
        server.update(resource, request);
      }
    } catch (UnprocessableEntityException refused) {
      return note(version, Answer.REFUSED);
    }
    boolean warned = request.getResponse().getHeaders().containsKey("Warning");
    holdWasNamed =
        String.valueOf(request.getResponse().getHeaders().get("Warning"))
            .contains("a grant is held");
    return note(version, warned ? Answer.NAMED : Answer.SILENT);
  }

  private Answer load(Version version) throws IOException {
    Source source = sources.get(version.consent);
    Consent resource = resource(version);
    if (source == Source.FULL_META || source == Source.NUMBER_ONLY) {
      resource.getMeta().setVersionId(String.valueOf(version.number));
    }
    if (source == Source.FULL_META || source == Source.TIME_ONLY) {
      resource.getMeta().setLastUpdatedElement(new InstantType(version.written.toString()));
    }
    AtomicBoolean named = new AtomicBoolean();
    Outcome outcome =
        new Outcome() {
          @Override
          public void unmet(Unmet unmet) {
            named.compareAndSet(false, !unmet.kind().isUsualInAHistory());
          }

          @Override
          public void held(Held held) {
            holdWasNamed = true;
          }
        };
    ConsentBatch batch = new ConsentBatch(Clock.systemUTC(), outcome);
    String json = FhirContext.forR4Cached().newJsonParser().encodeResourceToString(resource);
    batch.add("file", new ObjectMapper().readTree(json));
    batch.apply(client, Set.of(ConsentBatch.Option.WHOLE), Runnable::run);
    return note(version, named.get() ? Answer.NAMED : Answer.SILENT);
  }

  private Answer note(Version version, Answer answer) {
    trace.add("\n" + version + " " + answer + ", " + state());
    return answer;
  }

  private Consent resource(Version version) {
    Statement says = version.says;
    Consent consent = sample.copy().setDateTimeElement(new DateTimeType(says.dated.toString()));
    consent.setId(new IdType("Consent", grant.patient() + "-" + version.consent));
    consent.setLanguage(version.number % 2 == 0 ? "en" : "de");
    consent.getProvision().setPeriod(null);
    if (!says.ends.equals(NEVER)) {
      consent.getProvision().getPeriod().setEndElement(new DateTimeType(says.ends.toString()));
    }
    if (says.kind == Kind.DENIAL) {
      consent.getProvision().setType(Consent.ConsentProvisionType.DENY).setClass_(null);
    }
    return says.kind == Kind.INACTIVE ? consent.setStatus(ConsentState.INACTIVE) : consent;
  }

  /** Never a whole second, which FHIR would let stand for all of that second. */
  private static Instant now() {
    Instant now = Instant.now();
    return now.toEpochMilli() % 1_000 == 0 ? now.plusMillis(1) : now;
  }

  private static Instant lastsUntil(GrantState state) {
    return state.ticket() == null ? Instant.EPOCH : Objects.requireNonNullElse(state.ends(), NEVER);
  }

  private static Instant later(Instant one, Instant other) {
    return one.isAfter(other) ? one : other;
  }

  private GrantState state() {
    return await(client.lookUp(grant));
  }

  private void count(String rule) {
    checked.merge(rule, 1, Integer::sum);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
