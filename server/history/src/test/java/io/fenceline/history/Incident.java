package io.fenceline.history;

import static io.fenceline.history.Script.fence;
import static io.fenceline.history.Script.range;

import com.google.protobuf.ByteString;
import io.fenceline.protocol.pb.Declaration;
import io.fenceline.protocol.pb.Declared;
import io.fenceline.protocol.pb.Event;
import io.fenceline.protocol.pb.RegistryChanged;
import io.fenceline.protocol.pb.RollCall;
import io.fenceline.receipt.Bundle;
import io.fenceline.receipt.Cause;
import io.fenceline.receipt.Evidence;
import io.fenceline.receipt.Manifest.Selection;
import io.fenceline.receipt.Moment;
import io.fenceline.receipt.Target;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;

/** Adds to a {@link Script} what bundles need: cases, declarations, roll calls and manifests. */
record Incident(Script script) {
  /** What a node with 1 GiB gives a bundle. */
  static final long HEAP_BYTES = (1 << 30) / 5;

  static final Selection BREACH = new Selection("breach", null, null);

  /**
   * 50,000 revokes of {@link #BREACH} among 4,000 components, of which 40 are silent at any time,
   * while others restart.
   *
   * @param perRequest how many of them come at once
   * @param between how many other revokes come after each such request
   */
  static Incident large(int perRequest, int between) {
    Incident incident = new Incident(new Script());
    Script script = incident.script;
    SplittableRandom random = new SplittableRandom(1);
    for (int table = 1; table <= 50; table++) {
      script.change(table, 80, List.of());
    }
    long called = 0;
    for (int sent = 0; sent < 50_000; sent += perRequest) {
      script.nowMicros += random.nextInt(1_000, 2_000);
      long first = incident.revoke("breach", patients(random, perRequest));
      if (between > 0) {
        incident.revoke("", patients(random, between));
      }
      script.nowMicros += random.nextInt(1_000);
      script.seal(range(first, script.position).setBlockedAtHost(true));
      if ((sent + perRequest) % 250 == 0) {
        RollCall.Builder call = RollCall.newBuilder().setFirst(called + 1).setLast(script.position);
        random
            .ints(40, 1, 4_000)
            .distinct()
            .forEach(each -> call.addSilent(fence(each, 0, Cause.BARRED)));
        incident.add(Event.newBuilder().setRollCall(call));
        called = script.position;
        script.change(1, 1, List.of(script.members.firstKey()));
      }
    }
    return incident;
  }

  private static List<Target> patients(SplittableRandom random, int count) {
    return Stream.generate(() ->
            new Target(
                new UUID(random.nextLong(), random.nextLong()).toString(),
                "app-" + random.nextInt(200),
                "patient/Observation.rs"))
        .limit(count)
        .toList();
  }

  /** Each ends one grant. Returns the first position. */
  long revoke(String caseReference, List<Target> targets) {
    long first = script.revoke(targets);
    Event.Builder event = script.events.removeLast().toBuilder();
    event
        .getRevokedBuilder()
        .setCaseReference(caseReference)
        .getItemsBuilderList()
        .forEach(item -> item.setEnded(1));
    add(event);
    return first;
  }

  void declare(Declaration.Builder... declared) {
    declare(true, declared);
  }

  void declare(boolean countedOnce, Declaration.Builder... declared) {
    Declared.Builder all = Declared.newBuilder().setCountedOnce(countedOnce);
    Stream.of(declared).forEach(all::addDeclarations);
    add(
        Event.newBuilder()
            .setRegistryChanged(
                RegistryChanged.newBuilder().setVersion(script.versions.size()).setDeclared(all)));
    script.versions.add(script.versions.getLast());
  }

  void add(Event.Builder event) {
    script.events.add(event.setNumber(script.events.size() + 1L).build());
  }

  /** Does what the API does. */
  Bundle export(History history, Selection of) {
    return export(history, of, false);
  }

  /** Gives the bundle no tally, whether or not its manifest asks for one. */
  Bundle export(History history, Selection of, boolean tallied) {
    Nodes.feed(history, script);
    Evidence evidence = history.evidence(of, history.position(), HEAP_BYTES).orElseThrow();
    Evidence.Findings findings = evidence.examine();
    var manifest =
        io.fenceline.protocol.pb.Manifest.newBuilder()
            .setThrough(history.position())
            .setRequester("auditor")
            .setTallied(tallied)
            .setAt(Script.moment(script.nowMicros))
            .setContents(ByteString.copyFrom(Base64.getDecoder().decode(findings.contents())));
    Optional.ofNullable(of.caseReference()).ifPresent(manifest::setCaseReference);
    Optional.ofNullable(of.from()).map(Moment::micros).ifPresent(manifest::setFromMicros);
    Optional.ofNullable(of.until()).map(Moment::micros).ifPresent(manifest::setUntilMicros);
    add(Event.newBuilder().setManifest(manifest));
    history.append(List.of(script.events.getLast()));
    history.held(script.events.size()).join();
    return history.bundle(evidence, findings, script.events.size(), Script.SIGNER);
  }
}
