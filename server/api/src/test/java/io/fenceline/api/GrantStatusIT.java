package io.fenceline.api;

import static io.fenceline.client.FencelineClient.await;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.api.AccessModel.Life;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantHistory;
import io.fenceline.client.GrantStatus;
import io.fenceline.client.GrantStatus.Remark;
import io.fenceline.client.GrantStatus.State;
import io.fenceline.client.HistoryGap;
import io.fenceline.client.Recovered;
import io.fenceline.client.Search;
import io.fenceline.client.Targets;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Recovery;
import io.fenceline.receipt.Target;
import java.io.IOException;
import java.net.http.HttpClient;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real nodes' answers about patients, against a model, after each step of a random history. */
@Timeout(300)
class GrantStatusIT extends OnOwnNodes {
  private static final List<String> PATIENTS = List.of("ann", "bo", "cy");
  private static final List<String> APPS = List.of("diary", "steps", "sleep");
  private static final List<String> SCOPES = List.of("labs", "meds");
  private static final int STEPS = 70;

  private final AccessModel model = new AccessModel();
  private final Map<Long, Receipt> receipts = new HashMap<>();
  private final List<Recovery> recoveries = new ArrayList<>();
  private final List<String> story = new ArrayList<>();
  private final Set<Long> bars = new HashSet<>();
  private final Map<String, Integer> met = new TreeMap<>();
  private Random random = new Random(0);
  private long recovery;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void everyAnswerIsTrueOfARandomHistory(long seed) throws Exception {
    random = new Random(seed);
    steps();
    recoverNow();
    steps();
    recoverNow();
    steps();
    restoreNow();
    steps();

    System.out.println("answers checked: " + met);
    assertThat(met).containsKeys("held", "revoked after a hold", "doubted", "left out");
    assertThat(await(client.restores()))
        .extracting(HistoryGap::recovery)
        .containsExactly(recoveries.get(0), recoveries.get(1), null);
    for (int i = 0; i < 2; i++) {
      assertThat(await(client.restores()).get(i).describe())
          .contains("recovered", "and " + recoveries.get(i).until())
          .doesNotContain("backup");
    }
    Http http = Http.to(cluster.files, "n1", HttpClient.Version.HTTP_2);
    assertThat(http.post("/v1/grants/history", "{'patient':'ann'}").status()).isEqualTo(200);
    assertThat(http.post("/v1/searches", "{'patient':'ann','include':'holds'}").status())
        .isEqualTo(200);
  }

  @Test
  void aRecoverysDoubtIsOnlyOnTheGrantsThatItHeld() throws Exception {
    List.of("lost", "confirmed", "confirmed-held", "unsure").forEach(name -> grant(of(name)));
    recoverNow();
    List.of("new-held", "new-revoked").forEach(name -> grant(of(name)));
    confirm(of("confirmed"));
    confirm(of("confirmed-held"));
    List.of("new-held", "confirmed-held", "unsure").forEach(name -> hold(of(name)));
    revoke(of("new-revoked"), null);

    assertThat(words("new-held") + words("new-revoked") + words("confirmed-held"))
        .doesNotContain("recovery", "gap");
    assertThat(words("unsure")).contains("may have been revoked in the recovery's gap");

    revoke(of("lost"), Recovered.caseOfUnconfirmed(recovery));
    revoke(of("unsure"), Recovered.caseOfUnconfirmed(recovery));
    revoke(of("confirmed"), null);

    assertThat(words("lost")).contains("unless it had already been revoked in the recovery's gap");
    assertThat(status("lost").stopped().receipt()).isEqualTo(recovery);
    assertThat(words("confirmed")).doesNotContain("recovery", "gap");
  }

  @Test
  void anEndingAllowsForALiftOrALaterEndInTheGap() throws Exception {
    grant(of("held"));
    hold(of("held"));
    await(client.grant(new Grant(of("dated"), 0).until(Instant.now().plusSeconds(20))));
    recoverNow();
    revoke(of("held"), null);
    Awaitility.await()
        .atMost(Cluster.START)
        .pollInterval(Duration.ofSeconds(1))
        .ignoreExceptions()
        .until(() -> {
          await(client.confirmTime(Instant.now()));
          return !status("dated").endings().isEmpty();
        });

    assertThat("" + status("held").endings())
        .contains("had stopped", "except perhaps in a later gap");
    assertThat("" + status("dated").endings()).contains("its end date", "moved that end later");
  }

  @Test
  void andIsOnNoneOnceItHoldsNothingHoweverTheOthersEnded() throws Exception {
    List.of("confirmed", "withdrawn", "lost").forEach(name -> grant(of(name)));
    recoverNow();
    confirm(of("confirmed"));
    revoke(of("withdrawn"), null);
    revoke(of("lost"), Recovered.caseOfUnconfirmed(recovery));

    revoke(of("confirmed"), null);

    assertThat(words("confirmed")).doesNotContain("recovery", "gap");
  }

  private static Target of(String patient) {
    return Targets.grant(patient, "diary", "labs");
  }

  private GrantStatus status(String patient) {
    return await(client.grantHistory(Targets.patient(patient))).grants().getFirst().status();
  }

  private String words(String patient) {
    GrantStatus status = status(patient);
    return "" + status.reasons() + status.endings();
  }

  private void steps() {
    for (int i = 0; i < STEPS; i++) {
      step();
      PATIENTS.forEach(this::check);
    }
  }

  private void step() {
    Target grant = Targets.grant(any(PATIENTS), any(APPS), any(SCOPES));
    Target target =
        any(
            List.of(
                grant,
                Targets.patientAndApp(grant.patient(), grant.app()),
                Targets.patient(grant.patient()),
                Targets.app(grant.app())));
    List<Target> unconfirmed = new ArrayList<>(model.grants.keySet());
    unconfirmed.removeIf(
        each -> !model.grants.get(each).live || model.grants.get(each).unconfirmedIn == 0);
    int choice = random.nextInt(20);
    if (model.holds.size() > random.nextInt(7)) {
      close(any(List.copyOf(model.holds.keySet())), choice);
    } else if (choice < 6) {
      hold(target);
    } else if (choice < 7) {
      revoke(target, null);
    } else if (choice < 8) {
      Target app = Targets.app(grant.app());
      barred(await(client.revokeAndBar(grant.app(), "case", "why", "bar-" + story.size())), app);
    } else if (choice < 10 && !unconfirmed.isEmpty()) {
      confirm(any(unconfirmed));
    } else if (choice < 11 && !unconfirmed.isEmpty()) {
      revoke(any(unconfirmed), Recovered.caseOfUnconfirmed(recovery));
    } else {
      for (String patient : PATIENTS) {
        Target each = Targets.grant(patient, any(APPS), any(SCOPES));
        // A recovery goes on holding an unconfirmed grant that ended with its app.
        if (model.canGrant(each) && await(client.lookUp(each)).hold() == null) {
          grant(each);
        }
      }
    }
  }

  private void close(long hold, int choice) {
    Target target = model.holds.get(hold);
    if (choice < 16 || bars.contains(hold)) {
      model.lift(note(await(client.lift(hold, "why"))), hold);
      return;
    }
    model.holds.remove(hold);
    if (target.patient().isEmpty() && choice % 2 == 0) {
      barred(await(client.revokeAndBarHeld(hold, "why")), target);
    } else {
      model.revoke(note(await(client.revokeHeld(hold, "why"))), target);
    }
  }

  private void barred(Receipt receipt, Target app) {
    model.revoke(note(receipt), app);
    model.holds.put(receipt.id(), app);
    bars.add(receipt.id());
  }

  private void grant(Target grant) {
    await(client.grant(new Grant(grant, await(client.lookUp(grant)).epoch())));
    model.grant(grant);
    story.add("grant " + grant);
  }

  private void hold(Target target) {
    model.hold(note(await(client.hold(target, "case", "why", "hold-" + story.size()))), target);
  }

  private void revoke(Target target, String caseReference) {
    model.revoke(note(client.revoke(target, "key-" + story.size(), caseReference).await()), target);
  }

  private void confirm(Target grant) {
    var standing =
        new Recovered.Standing(grant.patient(), grant.app(), grant.scope(), Instant.EPOCH, null);
    assertThat(await(client.confirm(List.of(standing), recoveries.getLast().until(), false)))
        .containsExactly(Recovered.Outcome.CONFIRMED);
    model.confirm(grant);
    story.add("confirm " + grant);
  }

  private void recoverNow() throws IOException {
    recover(backUp("n1"));
    cluster.log.startAll();
    awaitReady(NODES);
    recoveries.add(await(client.openRecovery()).orElseThrow().recovery());
    recovery = recoveries.getLast().id();
    Browser.soon(() -> assertThat(await(client.receipt(recovery)).isComplete()).isTrue());
    model.recover(note(await(client.receipt(recovery))));
  }

  private void restoreNow() throws IOException {
    restore(backUp("n1"));
    cluster.log.startAll();
    awaitReady(NODES);
    model.restore();
    story.add("restore");
  }

  private long note(Receipt receipt) {
    receipts.put(receipt.id(), receipt);
    story.add(receipt.id() + " " + receipt.target() + " " + receipt.hold());
    return receipt.id();
  }

  private void check(String patient) {
    try {
      await(client.grantHistory(Targets.patient(patient))).grants().forEach(this::check);
      checkSearch(patient);
    } catch (AssertionError wrong) {
      throw new AssertionError(patient + ", after\n" + String.join("\n", story), wrong);
    }
  }

  private void check(GrantHistory.Entry grant) {
    Life life = model.grants.get(grant.target());
    GrantStatus status = grant.status();
    String what = grant.toString();
    boolean unconfirmed = life.live && life.unconfirmedIn != 0;
    State state = !life.live ? State.REVOKED : life.stops.isEmpty() ? State.LIVE : State.HELD;
    assertThat(status.state()).as(what).isEqualTo(state);
    assertThat(status.unconfirmed()).as(what).isEqualTo(unconfirmed);
    assertThat(status.grantedAgain()).as(what).isEqualTo(life.live && life.given > 1);
    assertThat(status.openHolds().stream().filter(id -> id != recovery))
        .as(what)
        .isEqualTo(model.holdsOver(grant.target()));
    if (life.live) {
      assertThat(status.openHolds().contains(recovery)).as(what).isEqualTo(unconfirmed);
    }
    count("held", state == State.HELD);
    count("revoked after a hold", !life.live && life.stops.size() > 1);
    checkTime(life, status, what);
    if (!life.live && !life.endedByRestore) {
      String last = status.endings().getLast().text();
      if (life.unconfirmedIn != 0) {
        assertThat(last).as(what).contains("been revoked in the");
      } else {
        assertThat(last).as(what).doesNotContain("unless it had already");
      }
      assertThat(life.carriedBy != 0 || !last.contains("gap")).as(what).isTrue();
      count("doubted", life.unconfirmedIn != 0);
    }
  }

  /** The time is exact, unless the answer says that a recovery may have held the grant before. */
  private void checkTime(Life life, GrantStatus status, String what) {
    GrantStatus.Stopped stopped = status.stopped();
    if (stopped == null) {
      assertThat(life.stops.isEmpty() || (life.endedByRestore && life.carriedBy != 0))
          .as(what)
          .isTrue();
      return;
    }
    assertThat(life.stops).as(what).contains(stopped.receipt());
    assertThat(stopped.since()).as(what).isEqualTo(receipts.get(stopped.receipt()).lastStale());
    boolean hedged =
        status.reasons().stream().map(Remark::text).anyMatch(text -> text.startsWith("if recov"));
    count("hedged", hedged);
    if (hedged) {
      assertThat(life.carriedBy).as(what).isNotZero();
    } else {
      assertThat(stopped.receipt()).as(what).isEqualTo(life.stops.getFirst());
    }
  }

  /** It lists all that affected the patient, and anything else only with a mark. */
  private void checkSearch(String patient) {
    Search search = Search.of(Targets.patient(patient)).includingHolds().withLimit(1_000);
    Search.Page page = await(client.search(search));
    assertThat(page.next()).isNull();
    List<Long> listed = page.receipts().stream().map(Receipt::id).toList();
    List<Long> marked = requireNonNullElse(page.perhapsUnaffectedBy(), List.of());
    List<Life> lives = new ArrayList<>();
    model.grants.forEach(
        (grant, life) -> lives.addAll(grant.patient().equals(patient) ? List.of(life) : List.of()));
    for (Receipt receipt : receipts.values()) {
      long id = receipt.id();
      long subject = model.lifts.getOrDefault(id, id);
      if (!receipt.target().patient().isEmpty()) {
        assertThat(listed.contains(id)).isEqualTo(receipt.target().patient().equals(patient));
      } else if (lives.stream().anyMatch(life -> life.affectedBy.contains(subject))) {
        assertThat(listed).contains(id);
      } else {
        assertThat(listed.contains(id)).as("%d is listed", id).isEqualTo(marked.contains(id));
        assertThat(!listed.contains(id) || lives.stream().anyMatch(life -> life.given > 1))
            .as("%d is listed", id)
            .isTrue();
        count(listed.contains(id) ? "marked" : "left out", true);
      }
    }
    List<Long> closed = new ArrayList<>(listed);
    closed.removeIf(id -> {
      Receipt receipt = receipts.get(id);
      boolean opens = bars.contains(id) || (receipt.hold() != null && receipt.hold().closes() == 0);
      return !opens || model.holds.containsKey(id) || receipt.target().equals(Search.ALL.target());
    });
    assertThat(
            page.closed() == null
                ? List.of()
                : page.closed().stream().map(each -> each.hold()).toList())
        .isEqualTo(closed);
  }

  private void count(String kind, boolean happened) {
    if (happened) {
      met.merge(kind, 1, Integer::sum);
    }
  }

  private <T> T any(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
