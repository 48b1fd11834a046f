package io.fenceline.agent;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import io.fenceline.agent.FakeLog.Outcome;
import io.fenceline.agent.shm.TableWriter;
import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.linux.Descriptor;
import io.fenceline.guard.internal.linux.Descriptor.Access;
import io.fenceline.guard.internal.linux.SharedMemory;
import io.fenceline.guard.internal.shm.FdBundle;
import io.fenceline.guard.internal.shm.GenerationFile;
import io.fenceline.guard.internal.shm.HostDirectory;
import io.fenceline.guard.internal.shm.TableLayout;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** No file in the host directory decides an effect or a receipt, and agents need none to go on. */
class DirectoryIT extends OnLiveHost {
  private static final long SLOT_FORMAT_OFFSET = 56;
  private static final int REVOKED = 5_000;
  private static final int VALID = 5_001;

  enum Harm {
    RESTORED_IN_PLACE,
    RESTORED_BY_RENAMING,
    ZEROED,
    EMPTIED,
    REMOVED
  }

  @ParameterizedTest
  @EnumSource
  void harmToEveryFileAllowsNoStaleWorkAndIsMended(Harm harm) throws Exception {
    Guard guard = host.guard("g");
    Map<Path, byte[]> backup = backUp();
    Ticket stale = log.ticket(REVOKED);
    awaitOutcome(log.component("g"), log.revoke(REVOKED), Outcome.ACKNOWLEDGED);

    apply(harm, backup);
    assertThatThrownBy(() -> guard.run(stale, _ -> {})).isInstanceOf(Refused.class);
    await()
        .ignoreExceptions()
        .until(() -> GenerationFile.read(host.directory.resolve("table")) != null);
    Guard later = host.guard("later");
    assertThatThrownBy(() -> later.run(stale, _ -> {})).isInstanceOf(Refused.class);
    await()
        .ignoreException(Refused.class)
        .untilAsserted(() -> guard.run(log.ticket(VALID), _ -> {}));
  }

  @Test
  void copyFromBeforeAnEffectCompletesNoReceiptWhileItsGuardIsFrozen() throws Exception {
    Worker worker = host.worker("w").leased();
    int component = log.component("w");
    Map<Path, byte[]> backup = backUp();
    assertThat(worker.ask("begin " + log.ticket(REVOKED))).isEqualTo("ok");
    worker.signal("STOP");

    apply(Harm.RESTORED_IN_PLACE, backup);
    long held = log.revoke(REVOKED);
    long other = log.revoke(VALID);
    await().until(() -> log.outcome(component, other) != Outcome.PENDING);
    assertThat(log.outcome(component, held)).isIn(Outcome.PENDING, Outcome.EXITED);
  }

  @Test
  void oneRunningGuardPassesOnTheSlotsOfTheFrozenAndTheDead() throws Exception {
    host.guard("running");
    Worker frozen = host.worker("frozen").leased();
    Worker dead = host.worker("dead").leased();
    int deadComponent = log.component("dead");
    frozen.signal("STOP");
    host.agent().halt();
    dead.close();
    host.startAgent();

    long revoke = log.revoke(REVOKED);
    awaitOutcome(deadComponent, revoke, Outcome.EXITED);
    awaitOutcome(log.component("frozen"), revoke, Outcome.BARRED);
  }

  @Test
  void standbyTakesOverThoughEveryGuardIsFrozen() throws Exception {
    host.worker("w").leased().signal("STOP");
    long generation = host.agent().status().generation();
    try (Agent next = Agent.takeOver(host.options(), host.agent()::halt)) {
      assertThat(next.status().generation()).isEqualTo(generation);
      awaitOutcome(log.component("w"), log.revoke(REVOKED), Outcome.BARRED);
    }
  }

  /** The running agent lets go of the directory for a moment, to make its files again. */
  @Test
  void readyStandbyTakesOverWithNoRecallThoughAnEffectIsOpen() throws Exception {
    Worker worker = host.worker("w").leased();
    assertThat(worker.ask("begin " + log.ticket(1))).isEqualTo("ok");
    var ready = new CountDownLatch(1);
    var standby = new FutureTask<>(() -> Agent.takeOver(host.options(), ready::countDown));
    Thread.ofPlatform().daemon().start(standby);
    ready.await();
    host.agent().close();
    try (Agent next = standby.get()) {
      assertThat(next.awaitServing(LiveHost.PATIENCE)).isTrue();
      assertThat(log.leaves()).as("how often the lease was given back").isZero();
      assertThat(worker.ask("end")).isEqualTo("ok");
    }
    assertThat(TakeoverRehearsal.run(host.options()).position()).isOne();
  }

  @Test
  void agentWhoseStandbyIsFrozenGivesItsLeaseBackAfterAll() throws Exception {
    host.worker("w").leased();
    try (var sign = HostResources.openLockFile(new HostDirectory(host.directory).readyLock())) {
      sign.tryLockShared();
      host.agent().close();
    }
    assertThat(log.leaves()).isOne();
  }

  @Test
  void standbyOutlastsTheAgentsOwnRestart() throws Exception {
    Guard guard = host.guard("g");
    CountDownLatch ready = new CountDownLatch(1);
    var standby = new FutureTask<>(() -> Agent.takeOver(host.options(), ready::countDown));
    Thread.ofPlatform().daemon().start(standby);
    ready.await();

    AgentStatus before = host.agent().status();
    apply(Harm.REMOVED, backUp());
    await().until(() -> standby.isDone() || servesAgain(before));
    host.agent().halt();

    try (Agent next = standby.get()) {
      assertThat(next.awaitServing(LiveHost.PATIENCE)).isTrue();
      await()
          .ignoreException(Refused.class)
          .untilAsserted(() -> guard.run(log.ticket(VALID), _ -> {}));
    }
  }

  @Test
  void standbyThatCouldNotServeGivesUpAndIsNeverReady() throws Exception {
    Guard guard = host.guard("g");
    try (LiveHost other = new LiveHost(scratch.resolve("other"), GRANTS, Pace.DEFAULT)) {
      other.log.setCluster(0xabc);
      Runnable never = () -> fail("ready");
      AgentOptions theirs = other.options();
      var otherCluster = AgentOptions.of(host.directory, theirs.logs(), theirs.credential());
      assertThatThrownBy(() -> Agent.takeOver(otherCluster, never))
          .hasMessageContaining("cluster 0000000000000abc");
      var untrusted = AgentOptions.of(host.directory, host.options().logs(), theirs.credential());
      assertThatThrownBy(() -> Agent.takeOver(untrusted, never))
          .hasMessageContaining("do not match");
    }
    guard.run(log.ticket(VALID), _ -> {});
  }

  @Test
  void removingTheTableWhileNoAgentRunsStartsAGenerationThatTheGuardsMoveTo() throws Exception {
    Guard guard = host.guard("g");
    int before = log.component("g");
    long generation = host.agent().status().generation();
    host.agent().close();
    Files.delete(host.directory.resolve("table"));
    host.startAgent();

    assertThat(host.agent().status().generation()).isNotEqualTo(generation);
    await().until(() -> log.components().equals(List.of(before + 1)));
    assertThat(guard.awaitLease(LiveHost.PATIENCE)).isTrue();
  }

  @Test
  void tableOfALaterFormatIsRefusedByNameAndKept() throws Exception {
    host.agent().close();
    Path table = host.directory.resolve("table");
    byte[] later = Files.readAllBytes(table);
    later[4] = 3;
    Files.write(table, later);
    assertThatThrownBy(host::startAgent).hasMessageContaining("format version 3");
    assertThatThrownBy(() -> host.guard("g")).hasMessageContaining("format version 3");
    assertThat(table).hasBinaryContent(later);
  }

  /** The other release is played by a listener that hands out a table with no slot format in it. */
  @Test
  void aGuardTakesNoLeaseFromAnAgentThatReadsAnotherFormatOfSlot() throws Exception {
    HostDirectory old = new HostDirectory(Files.createDirectories(scratch.resolve("old")));
    new GenerationFile(42, 1).post(old.generationFile());
    try (var table =
            new SharedMemory(Descriptor.anonymous("table"), TableLayout.MAPPED_BYTES, true);
        Descriptor slot = Descriptor.anonymous(FdBundle.label(FdBundle.SLOT_LABEL, 1));
        FdStore fdStore = FdStore.create()) {
      TableWriter.create(table.memory(), table::allocate, 42);
      try (var file = new RandomAccessFile(table.descriptor().path().toFile(), "rw")) {
        file.seek(SLOT_FORMAT_OFFSET);
        file.writeLong(0);
      }
      FdBundle bundle = new FdBundle(fdStore.descriptor(), table.descriptor(), slot);
      try (GuardListener listener = new GuardListener(old, bundle::sendTo);
          Guard guard = Guard.open(GuardOptions.of(old.root(), "g", "test", "tests"))) {
        assertThatThrownBy(guard::requireLease).hasMessageContaining("another release");
      }
    }
  }

  /** Release 0.2.0 took these names where it was started beside 0.1.0, and its guards keep them. */
  @Test
  void anAgentKeepsTheNamesThatItsPredecessorTook() throws Exception {
    HostDirectory names = new HostDirectory(Files.createDirectories(scratch.resolve("old")), ".2");
    Files.createFile(names.lock());
    try (LiveHost next = new LiveHost(names.root(), GRANTS, Pace.DEFAULT);
        Guard guard = Guard.open(GuardOptions.of(names.root(), "g", "test", "tests"))) {
      assertThat(guard.awaitLease(LiveHost.PATIENCE)).isTrue();
      guard.run(next.log.ticket(VALID), _ -> {});
      assertThat(names.listener()).exists();
      assertThat(new HostDirectory(names.root()).listener()).doesNotExist();
    }
  }

  @Test
  void aTableOfFormat1GivesNoLeaseAndIsReplacedByTheAgent() throws Exception {
    Path old = Files.createDirectories(scratch.resolve("old/slots")).getParent();
    Descriptor file = Descriptor.open(Files.createFile(old.resolve("table")), Access.WRITE);
    try (SharedMemory table = new SharedMemory(file, TableLayout.MAPPED_BYTES, true)) {
      TableWriter.create(table.memory(), table::allocate, 42);
      Files.createFile(old.resolve("slots/0000000000000001.slot"));
    }
    try (Guard guard = Guard.open(GuardOptions.of(old, "g", "test", "tests"))) {
      assertThatThrownBy(() -> guard.run(log.ticket(VALID), _ -> {}))
          .hasMessageContaining("no agent has set up");
      try (LiveHost upgraded = new LiveHost(old, GRANTS, Pace.DEFAULT)) {
        assertThat(guard.awaitLease(LiveHost.PATIENCE)).isTrue();
        guard.run(upgraded.log.ticket(VALID), _ -> {});
        assertThat(GenerationFile.read(old.resolve("table"))).isNotNull();
      }
    }
  }

  private boolean servesAgain(AgentStatus before) {
    AgentStatus now = host.agent().status();
    return now.serving()
        && (now.generation() != before.generation() || now.incarnation() > before.incarnation());
  }

  private Map<Path, byte[]> backUp() throws IOException {
    Map<Path, byte[]> backup = new HashMap<>();
    try (var paths = Files.walk(host.directory)) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        backup.put(path, Files.readAllBytes(path));
      }
    }
    assertThat(backup).isNotEmpty();
    return backup;
  }

  private void apply(Harm harm, Map<Path, byte[]> backup) throws IOException {
    for (Map.Entry<Path, byte[]> file : backup.entrySet()) {
      Path path = file.getKey();
      switch (harm) {
        case RESTORED_IN_PLACE -> Files.write(path, file.getValue(), WRITE);
        case RESTORED_BY_RENAMING ->
            Files.move(Files.write(scratch.resolve("copy"), file.getValue()), path, ATOMIC_MOVE);
        case ZEROED -> Files.write(path, new byte[file.getValue().length], WRITE);
        case EMPTIED -> Files.write(path, new byte[0]);
        case REMOVED -> {
          Files.delete(path);
          Files.deleteIfExists(path.resolveSibling("agent.sock"));
        }
      }
    }
  }
}
