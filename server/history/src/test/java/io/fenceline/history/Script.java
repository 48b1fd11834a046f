package io.fenceline.history;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fenceline.protocol.pb.ComponentInfo;
import io.fenceline.protocol.pb.Event;
import io.fenceline.protocol.pb.Fenced;
import io.fenceline.protocol.pb.Founded;
import io.fenceline.protocol.pb.Joined;
import io.fenceline.protocol.pb.RegistryChanged;
import io.fenceline.protocol.pb.Revoked;
import io.fenceline.protocol.pb.RevokedItem;
import io.fenceline.protocol.pb.Seal;
import io.fenceline.protocol.pb.Sealed;
import io.fenceline.protocol.pb.StoppedWork;
import io.fenceline.receipt.Cause;
import io.fenceline.receipt.Component;
import io.fenceline.receipt.Member;
import io.fenceline.receipt.Moment;
import io.fenceline.receipt.Outcome;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.ReceiptJson;
import io.fenceline.receipt.Signer;
import io.fenceline.receipt.SigningKey;
import io.fenceline.receipt.Target;
import io.fenceline.receipt.VerificationException;
import io.fenceline.receipt.Verifier;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Makes the events of a ledger, and keeps a naive model of what they mean: a whole copy of the
 * registry and the raw seal for each revoke.
 */
final class Script {
  static final long START_MICROS = 1_800_000_000_000_000L;
  static final SigningKey CLUSTER_KEY = SigningKey.generate("test");
  static final Signer SIGNER = CLUSTER_KEY.newSigner("n1", 1);
  static final Verifier VERIFIER = new Verifier(CLUSTER_KEY.publicKey());

  record Fact(long id, Target target, long acceptedMicros, List<Member> members) {}

  final List<Event> events = new ArrayList<>();
  final NavigableMap<Long, Fact> facts = new TreeMap<>();
  final Map<Long, Seal> seals = new HashMap<>();
  final NavigableMap<Integer, Member> members = new TreeMap<>();
  final List<List<Member>> versions = new ArrayList<>(List.of(List.of()));
  long position;
  long nowMicros = START_MICROS;

  /** Of the components that join from now on. */
  String enforcement = "kernel-timer";

  private int components;

  Script() {
    found(0xabc);
  }

  static Target grant(String patient, String app) {
    return new Target(patient, app, "labs");
  }

  static Seal.Builder range(long first, long last) {
    return Seal.newBuilder().setFirst(first).setLast(last);
  }

  static Fenced fence(int component, long after, Cause cause) {
    return Fenced.newBuilder()
        .setComponent(component)
        .setAfter(after)
        .setCauseValue(cause.code())
        .build();
  }

  /** A busy history: churn, batches, late seals, clocks that step back, and a restore. */
  static Script random(long seed, int steps) {
    Random random = new Random(seed);
    Script script = new Script();
    List<Seal.Builder> unsealed = new ArrayList<>();
    Map<Integer, Cause> fenced = new HashMap<>();
    for (int step = 0; step < steps; step++) {
      script.nowMicros += random.nextInt(50) == 0 ? -500_000 : 20_000;
      if (step == steps / 2) {
        script.found(0xdef);
        script.position += 100;
      }
      switch (random.nextInt(4)) {
        case 0 ->
            script.change(
                1 + random.nextInt(5),
                random.nextInt(3),
                script.members.keySet().stream().filter(_ -> random.nextInt(30) == 0).toList());
        case 1 -> {
          long first =
              script.revoke(
                  Stream.generate(() -> randomTarget(random))
                      .limit(random.nextInt(10) == 0 ? 150 : 1)
                      .toList());
          long middle = random.nextLong(first, script.position + 1);
          unsealed.add(range(first, middle));
          if (middle < script.position) {
            unsealed.add(range(middle + 1, script.position));
          }
        }
        default -> {
          if (unsealed.size() > 3) {
            script.seal(
                script.randomExceptions(
                    random, unsealed.remove(random.nextInt(unsealed.size())), fenced));
          }
        }
      }
    }
    return script;
  }

  void found(long cluster) {
    add(
        Event.newBuilder()
            .setFounded(
                Founded.newBuilder()
                    .setCluster(cluster)
                    .setLeaseMillis(3_500)
                    .setSecret(ByteString.copyFromUtf8("a secret of cluster " + cluster))));
  }

  void change(int table, int joining, List<Integer> leaving) {
    RegistryChanged.Builder change =
        RegistryChanged.newBuilder()
            .setVersion(versions.size())
            .setTable(table)
            .setHost("host-" + table)
            .addAllLeft(leaving);
    for (int i = 0; i < joining; i++) {
      Member m =
          new Member(
              ++components,
              "worker-" + components,
              components % 2 == 0 ? "importer" : "cache",
              "team-" + components % 9,
              "host-" + table,
              table,
              enforcement);
      members.put(m.number(), m);
      change.addJoined(
          Joined.newBuilder()
              .setComponent(m.number())
              .setInfo(
                  ComponentInfo.newBuilder()
                      .setName(m.name())
                      .setKind(m.kind())
                      .setOwner(m.owner())
                      .setEnforcement(m.enforcement())));
    }
    leaving.forEach(members::remove);
    versions.add(List.copyOf(members.values()));
    add(Event.newBuilder().setRegistryChanged(change));
  }

  /** Returns the first position. */
  long revoke(List<Target> targets) {
    Revoked.Builder request =
        Revoked.newBuilder()
            .setFirst(position + 1)
            .setRequester("portal")
            .setRequested(moment(nowMicros - 1_000))
            .setAccepted(moment(nowMicros))
            .setRegistryVersion(versions.size() - 1L);
    for (Target t : targets) {
      request.addItems(item(t));
      position++;
      facts.put(position, new Fact(position, t, nowMicros, versions.getLast()));
    }
    add(Event.newBuilder().setRevoked(request));
    return request.getFirst();
  }

  static RevokedItem item(Target t) {
    return RevokedItem.newBuilder()
        .setEpoch(1)
        .setKnown(true)
        .setTarget(
            io.fenceline.protocol.pb.Target.newBuilder()
                .setPatient(t.patient())
                .setApp(t.app())
                .setScope(t.scope()))
        .build();
  }

  void seal(Seal.Builder seal) {
    Seal built = seal.build();
    LongStream.rangeClosed(seal.getFirst(), seal.getLast()).forEach(id -> seals.put(id, built));
    add(
        Event.newBuilder()
            .setSealed(Sealed.newBuilder().setAt(moment(nowMicros + 5_000)).addSeals(built)));
  }

  /**
   * Checks a history that holds every event against the model, at every {@code stride}th revoke.
   */
  void assertHeldBy(History history, int stride) throws VerificationException {
    history.held(events.size()).join();
    for (Fact fact : facts.values()) {
      if (fact.id() % stride != 0) {
        continue;
      }
      Receipt full = history.full(fact.id(), SIGNER).orElseThrow();
      assertThat(full.target()).isEqualTo(fact.target());
      assertThat(Moment.micros(full.accepted().latest())).isEqualTo(fact.acceptedMicros());
      assertThat(full.components())
          .isEqualTo(fact.members().stream().map(m -> expected(fact.id(), m)).toList());
      assertThat(history.compact(fact.id())).contains(full.with(null, null));
      assertThat(full.isComplete()).isEqualTo(seals.containsKey(fact.id()));
      if (full.isComplete()) {
        assertThat(full.openWork().stream().map(work -> work.component().number()))
            .containsExactlyElementsOf(
                requireNonNull(seals.get(fact.id())).getOpenWorkList().stream()
                    .map(StoppedWork::getComponent)
                    .filter(number -> fact.members().stream().anyMatch(m -> m.number() == number))
                    .toList());
        assertThat(VERIFIER.verify(ReceiptJson.write(full))).isEqualTo(full);
      }
    }
  }

  private Component expected(long id, Member member) {
    Seal seal = seals.get(id);
    if (seal == null) {
      return Component.of(member, Outcome.PENDING, null);
    }
    Cause cause =
        seal.getFencedList().stream()
            .filter(f -> f.getComponent() == member.number() && f.getAfter() < id)
            .max(Comparator.comparingLong(Fenced::getAfter))
            .map(f -> Cause.ofCode(f.getCauseValue()))
            .orElse(
                seal.getExpiredTablesList().contains(member.table()) ? Cause.LEASE_EXPIRED : null);
    return Component.of(member, cause == null ? Outcome.ACKNOWLEDGED : Outcome.FENCED, cause);
  }

  private Seal.Builder randomExceptions(
      Random random, Seal.Builder seal, Map<Integer, Cause> fenced) {
    if (random.nextBoolean()) {
      fenced.keySet().removeIf(_ -> random.nextInt(10) == 0);
      fenced.put(
          components - random.nextInt(Math.min(20, components + 1)),
          Cause.ofCode(1 + random.nextInt(4)));
    }
    fenced.forEach((component, cause) -> seal.addFenced(fence(component, 0, cause)));
    seal.addFenced(
        fence(
            Math.max(1, components - random.nextInt(20)),
            Math.max(1, random.nextLong(seal.getFirst() - 1, seal.getLast() + 1)),
            Cause.EXITED));
    if (seal.getLast() % 3 == 0) {
      seal.addOpenWork(StoppedWork.newBuilder().setComponent(Math.max(1, components - 2)));
      seal.addOpenWork(
          StoppedWork.newBuilder()
              .setComponent(components + 1)
              .setStoppedMicros(nowMicros)
              .setKilledMicros(nowMicros - 7));
    }
    return random.nextInt(4) == 0 ? seal.addExpiredTables(1 + random.nextInt(5)) : seal;
  }

  private static Target randomTarget(Random random) {
    String patient = "p" + random.nextInt(40);
    String app = "app" + random.nextInt(5);
    return switch (random.nextInt(20)) {
      case 0 -> new Target(patient, "", "");
      case 1 -> new Target("", app, "");
      default -> new Target(patient, app, "s" + random.nextInt(2));
    };
  }

  static io.fenceline.protocol.pb.Moment moment(long latestMicros) {
    return io.fenceline.protocol.pb.Moment.newBuilder()
        .setEarliestMicros(latestMicros - 300)
        .setLatestMicros(latestMicros)
        .build();
  }

  private void add(Event.Builder event) {
    events.add(event.setNumber(events.size() + 1L).build());
  }
}
