package io.fenceline.api;

import static io.fenceline.client.ApiProtocol.CLOSES;
import static io.fenceline.client.ApiProtocol.IDEMPOTENCY_KEY;
import static io.fenceline.client.ApiProtocol.ONLY_NAMED;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import io.fenceline.api.GrantModel.OpenHold;
import io.fenceline.api.GrantModel.Scope;
import io.fenceline.api.GrantModel.State;
import io.fenceline.client.Hold;
import io.fenceline.client.Targets;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Delays, repeats and reorders requests, with and without keys, and holds a real node's answers and
 * states against a {@link GrantModel}. Each request is made from the state that its caller saw.
 */
class LateCallsTest {
  private static final int STEPS = 250;
  private static final Instant FAR_OFF = Instant.parse("2090-01-01T00:00:00Z");

  private static Cluster cluster;
  private static Http http;

  private final List<Call> made = new ArrayList<>();
  private final List<String> trace = new ArrayList<>();
  private final BiMap<String, String> tickets = HashBiMap.create();
  private Random random;
  private String app;
  private List<String> patients;
  private GrantModel model;

  /** With one node there is no election, so every request has a known outcome. */
  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    cluster = Cluster.start(directory, 1);
    http = Http.to(cluster.files, "n1", HttpClient.Version.HTTP_2);
    // The client waits until the log takes holds.
    cluster.client(cluster.files.profile()).hold(Targets.patient("first"), "case", "why").join();
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void noCopyChangesAnythingNewer(int seed) {
    random = new Random(seed);
    app = "app" + seed;
    patients = List.of("ann" + seed, "bob" + seed);
    model = new GrantModel(patients);
    for (int step = 0; step < STEPS; step++) {
      if (made.isEmpty() || random.nextInt(5) < 3) {
        made.add(nextCall());
      }
      int reach = Math.min(made.size(), pick(List.of(1, 1, 1, 4, 12, STEPS)));
      made.get(made.size() - 1 - random.nextInt(reach)).deliver();
      patients.forEach(this::checkGrant);
      checkHolds();
    }
  }

  private Call nextCall() {
    int draw = random.nextInt(20);
    if (draw < Math.min(8, 3 * model.holds.size())) {
      return new Close();
    }
    return switch (draw) {
      case 19 -> new Revoke();
      case 16, 17, 18 -> new Place();
      default -> new Give();
    };
  }

  private void checkGrant(String patient) {
    State state = model.grants.get(patient);
    JsonNode found = http.post("/v1/lookups", "{" + fields(new Scope(patient, true)) + "}").json();
    boolean usable = model.hasTicket(patient);
    assertThat(
            List.of(
                found.path("epoch").asInt(),
                found.has("ticket"),
                found.has("ends") ? Instant.parse(found.get("ends").asText()) : Instant.MAX,
                found.at("/hold/id").asLong()))
        .as(this::trace)
        .isEqualTo(
            List.of(
                state.epoch,
                usable,
                usable ? state.ends : Instant.MAX,
                model.over(patient).map(OpenHold::id).orElse(0L)));
    if (usable) {
      String ticket = found.get("ticket").asText();
      assertThat(tickets.computeIfAbsent(patient + " " + state.epoch, _ -> ticket))
          .isEqualTo(ticket);
    }
  }

  private void checkHolds() {
    assertThat(http.post("/v1/holds/list", "{}").json().path("holds"))
        .as(this::trace)
        .filteredOn(hold -> hold.at("/target/app").asText().equals(app))
        .map(hold -> hold.get("id").asLong())
        .containsExactlyElementsOf(model.holds.keySet());
  }

  private String trace() {
    return String.join("\n", trace);
  }

  private <T> T pick(List<T> among) {
    return among.get(random.nextInt(among.size()));
  }

  private Scope anyScope() {
    return random.nextInt(5) == 0
        ? new Scope("", false)
        : new Scope(pick(patients), random.nextInt(4) > 0);
  }

  private String fields(Scope scope) {
    return "'app':'"
        + app
        + "'"
        + (scope.patient().isEmpty() ? "" : ",'patient':'" + scope.patient() + "'")
        + (scope.exact() ? ",'scope':'labs'" : "");
  }

  private abstract class Call {
    final String name = app + "-" + made.size();
    final boolean keyed = random.nextBoolean();

    /** Sends one more copy, moves the model on, and checks the answer. */
    abstract void deliver();

    Http.Response send(String path, String fields) {
      String body = "{" + fields + "}";
      Http.Response answer =
          keyed
              ? http.post(path, body, CLOSES, ONLY_NAMED, IDEMPOTENCY_KEY, name)
              : http.post(path, body, CLOSES, ONLY_NAMED);
      trace.add(
          "%s keyed=%s %s %s: %d %s"
              .formatted(name, keyed, path, body, answer.status(), answer.detail()));
      return answer;
    }

    void expect(Http.Response answer, boolean done) {
      assertThat(answer.status())
          .as(LateCallsTest.this::trace)
          .isIn(done ? List.of(200, 202) : List.of(409));
    }
  }

  private final class Give extends Call {
    private final String patient = pick(patients);
    private final int epoch = model.grants.get(patient).epoch;
    private final Instant ends =
        random.nextInt(4) == 0 ? Instant.MAX : FAR_OFF.plusSeconds(random.nextInt(4));
    private final Instant replaced =
        random.nextBoolean() ? model.grants.get(patient).ends : Instant.MAX;
    private final long closes = model.over(patient).map(OpenHold::id).orElse(0L);
    private boolean arrived;
    private boolean granted;

    @Override
    void deliver() {
      Http.Response answer =
          send(
              "/v1/grants",
              fields(new Scope(patient, true))
                  + ",'epoch':"
                  + epoch
                  + (ends.equals(Instant.MAX) ? "" : ",'ends':'" + ends + "'")
                  + (replaced.equals(Instant.MAX) ? "" : ",'extends':'" + replaced + "'")
                  + (closes == 0 ? "" : ",'closes':" + closes));
      if (keyed && arrived) {
        expect(answer, granted && model.admits(patient, epoch));
        return;
      }
      arrived = true;
      model.giveWay(patient, epoch, closes);
      boolean mayBeLate =
          !keyed
              && model.grants.get(patient).extended
              && answer.detail().contains("Idempotency-Key");
      boolean admitted = model.admits(patient, epoch) && !mayBeLate;
      expect(answer, admitted);
      // Even without a key, only the first copy may change the end.
      if (admitted && !granted) {
        granted = true;
        model.grant(patient, ends, replaced);
      }
    }
  }

  private final class Revoke extends Call {
    private final Scope scope = anyScope();
    private boolean arrived;

    @Override
    void deliver() {
      expect(send("/v1/revokes", fields(scope)), true);
      if (!keyed || !arrived) {
        model.revoke(scope);
      }
      arrived = true;
    }
  }

  /** A hold or a bar. */
  private final class Place extends Call {
    private final Scope scope = anyScope();
    private final boolean bar = scope.patient().isEmpty() && random.nextBoolean();
    private final String reference =
        scope.exact()
            ? pick(List.of("case", Hold.IN_DOUBT, Hold.UNCONFIRMED, Hold.WITHDRAWN))
            : "case";
    private final int epoch =
        scope.exact() && random.nextBoolean() ? model.grants.get(scope.patient()).epoch : -1;
    private long id;

    @Override
    void deliver() {
      Http.Response answer =
          send(
              bar ? "/v1/bars" : "/v1/holds",
              fields(scope)
                  + ",'case':'%s','reason':'%s'".formatted(reference, name)
                  + (epoch < 0 ? "" : ",'epoch':" + epoch));
      boolean open = model.holds.containsKey(id);
      boolean inEpoch = epoch < 0 || model.grants.get(scope.patient()).epoch == epoch;
      boolean done = (keyed && id != 0) ? open : inEpoch;
      expect(answer, done);
      if (done && !open) {
        id = answer.json().get("id").asLong();
        if (bar) {
          model.revoke(scope);
        }
        model.holds.put(id, new OpenHold(id, scope, reference, bar));
      }
    }
  }

  private final class Close extends Call {
    private final long id = pick(List.copyOf(model.holds.keySet()));
    private final boolean revoke = random.nextInt(4) == 0;

    @Override
    void deliver() {
      expect(
          send(revoke ? "/v1/holds/revoke" : "/v1/holds/lift", "'hold':" + id),
          model.close(id, revoke));
    }
  }
}
