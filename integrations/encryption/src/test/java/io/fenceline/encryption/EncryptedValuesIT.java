package io.fenceline.encryption;

import static io.fenceline.encryption.Unopened.Reason.DAMAGED;
import static io.fenceline.encryption.Unopened.Reason.FOREIGN;
import static io.fenceline.encryption.Unopened.Reason.LEASE_EXPIRED;
import static io.fenceline.encryption.Unopened.Reason.READER_REFUSED;
import static io.fenceline.encryption.Unopened.Reason.REVOKED;
import static io.fenceline.encryption.Unopened.Reason.UNKNOWN_FORMAT;
import static io.fenceline.encryption.Unopened.Reason.UNKNOWN_KEY;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.fenceline.base.KeyRingFile;
import io.fenceline.base.KeyStores;
import io.fenceline.base.Ticket;
import io.fenceline.data.Ticketed;
import io.fenceline.data.Tickets;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.UnitOfWork;
import io.fenceline.harness.Threads;
import io.fenceline.testkit.BlindGuard;
import io.fenceline.testkit.TestCluster;
import io.fenceline.testkit.TestHost;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EncryptedValuesIT {
  private static final byte[] SECRET = "potassium 4.2".getBytes(ISO_8859_1);
  private static final byte[] ROW = "results/1".getBytes(ISO_8859_1);

  private static TestCluster cluster;
  private static Guard guard;
  private static KeyRing ring;
  private static EncryptedValues values;

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, 1);
    guard = cluster.addHost("host").guard("values");
    ring = KeyRing.following(cluster.keyRing());
    values = new EncryptedValues(guard, ring);
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  /** They were made with another library, in Python. */
  @Test
  void theVectorsGiveTheirAnswers() throws Exception {
    List<String> lines = Files.readAllLines(Path.of("vectors.txt"));
    var keys = KeyRing.of("fenceline-keyring 1\n" + lines.get(1).substring(2));
    var blind = new EncryptedValues(BlindGuard.create(), keys);
    var hex = HexFormat.of();
    assertThat(lines).hasSizeGreaterThan(3);
    for (String line : lines.subList(3, lines.size())) {
      String[] fields = line.split("\\|", -1);
      byte[] context = hex.parseHex(fields[3]);
      byte[] stored = hex.parseHex(fields[5]);
      if (fields[1].equals("OPENS")) {
        Ticketed<byte[]> opened = blind.open(stored, context);
        assertThat(Tickets.format(opened.tickets())).as(fields[0]).isEqualTo(fields[2]);
        assertThat(opened.uncheckedValue()).as(fields[0]).isEqualTo(hex.parseHex(fields[4]));
      } else {
        assertThat(answer(blind, stored, context)).as(fields[0]).hasToString(fields[1]);
      }
    }
  }

  @Test
  void aValueOpensUntilAnyOfItsTicketsIsRevoked() throws Exception {
    List<Ticket> both = List.of(cluster.grant("ann", "labs"), cluster.grant("ann", "notes"));
    byte[] stored = values.encrypt(Ticketed.of(both, SECRET), ROW).uncheckedValue();
    assertThat(new String(stored, ISO_8859_1)).doesNotContain("potassium");
    assertThat(values.open(stored, ROW).uncheckedValue()).isEqualTo(SECRET);

    cluster.revoke("ann", "notes");
    var unused = cluster.grant("ann", "notes");
    assertThat(answer(values, stored, ROW)).isEqualTo(REVOKED);
    assertThatThrownBy(() -> values.encrypt(Ticketed.of(both, SECRET), ROW))
        .isInstanceOf(Refused.class);
  }

  @Test
  void aReadersRevokeStopsOnlyThatReader() throws Exception {
    Ticket reader = cluster.grant("bob", "viewing");
    Ticketed<byte[]> read = values.open(store(cluster.grant("bob", "labs")), ROW, reader);
    Encrypted copy = values.encrypt(read, ROW);

    cluster.revoke("bob", "viewing");
    assertThatThrownBy(() -> read.use(guard, unused -> {})).isInstanceOf(Refused.class);
    assertThatThrownBy(() -> copy.use(guard, unused -> {})).isInstanceOf(Refused.class);
    assertThatThrownBy(() -> values.open(copy.uncheckedValue(), ROW, reader))
        .isInstanceOfSatisfying(
            Unopened.class, why -> assertThat(why.reason()).isEqualTo(READER_REFUSED));
    assertThat(values.open(copy.uncheckedValue(), ROW).uncheckedValue()).isEqualTo(SECRET);
  }

  @Test
  void aHostWithoutALeaseOpensNothingAndCallsNothingRevoked() throws Exception {
    TestHost host = cluster.addHost("cut-off");
    Guard alone = host.guard("values");
    var there = new EncryptedValues(alone, ring);
    byte[] live = store(cluster.grant("cy", "labs"));
    byte[] revoked = store(cluster.grant("di", "labs"));
    host.cutOff();
    cluster.revoke("di", "labs");
    assertThat(answer(there, revoked, ROW)).isEqualTo(LEASE_EXPIRED);
    assertThat(answer(there, live, ROW)).isEqualTo(LEASE_EXPIRED);

    host.heal();
    assertThat(alone.awaitLease(Duration.ofMinutes(1))).isTrue();
    assertThat(answer(there, revoked, ROW)).isEqualTo(REVOKED);
    assertThat(answer(there, live, ROW)).isNull();
  }

  @Test
  void noDamageOpensAValueOrLetsItBeDropped() throws Exception {
    Ticket live = cluster.grant("eve", "labs");
    Ticket dead = cluster.grant("fay", "labs");
    cluster.revoke("fay", "labs");
    byte[] stored = store(live);
    String forged = new String(stored, ISO_8859_1).replace(live.toString(), dead.toString());
    assertThat(answer(values, forged.getBytes(ISO_8859_1), ROW)).isEqualTo(DAMAGED);
    for (int bit = 0; bit < 8 * stored.length; bit++) {
      byte[] flipped = stored.clone();
      flipped[bit / 8] ^= (byte) (1 << (bit % 8));
      assertThat(answer(values, flipped, ROW)).isIn(DAMAGED, UNKNOWN_KEY, UNKNOWN_FORMAT);
      assertThat(answer(values, Arrays.copyOf(stored, bit / 8), ROW)).isEqualTo(DAMAGED);
    }
  }

  @Test
  void anotherClustersValueIsNamed() {
    byte[] stored = Envelope.encrypt(ring.newest(), List.of(new Ticket(1, 0, 0, 0)), SECRET, ROW);
    assertThat(answer(values, stored, ROW)).isEqualTo(FOREIGN);
  }

  @Test
  void aRingFollowsItsFileAndOutlivesDamageToIt(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("ring");
    var following = KeyRing.following(file);
    var writer = new EncryptedValues(guard, following);
    var value = Ticketed.of(cluster.grant("gus", "labs"), SECRET);
    assertThatThrownBy(() -> writer.encrypt(value, ROW))
        .hasMessageContainingAll(file.toString(), "fenceline keyring create");
    var patient = await().atMost(Duration.ofMinutes(1)).ignoreExceptions();
    try (var operator = Gate.exempt()) {
      KeyRingFile.create(file);
      byte[] old = patient.until(() -> writer.encrypt(value, ROW).uncheckedValue(), any -> true);
      var fromService = KeyRing.of(Files.readString(file));
      var reader = new EncryptedValues(guard, fromService);

      KeyRingFile.addKey(file);
      byte[] fresh =
          patient.until(
              () -> writer.encrypt(value, ROW).uncheckedValue(),
              stored -> answer(reader, stored, ROW) == UNKNOWN_KEY);
      String text = Files.readString(file);
      fromService.update(text);
      String lastDigit = text.endsWith("0\n") ? "1" : "0";
      Files.writeString(file, text.substring(0, text.length() - 2) + lastDigit);
      patient.until(
          () -> answer(writer, old, ROW) == null && following.toString().contains("line 3"));
      for (var each : List.of(reader, writer)) {
        assertThat(each.open(old, ROW).uncheckedValue()).isEqualTo(SECRET);
        assertThat(each.open(fresh, ROW).uncheckedValue()).isEqualTo(SECRET);
      }
    }
  }

  @Test
  void aLateWriteToTheApplicationsOwnStoreIsRefusedAndItsJobIsKept(@TempDir Path directory)
      throws Exception {
    Path file = directory.resolve("ring");
    Ticket ticket = cluster.grant("hal", "labs");
    var value = Ticketed.of(ticket, SECRET);
    KeyRing stale;
    try (var operator = Gate.exempt()) {
      KeyRingFile.create(file, cluster::grantKey);
      stale = KeyRing.of(KeyRingFile.read(file));
      KeyRingFile.addKey(file, cluster::grantKey);
    }
    var late = new EncryptedValues(guard, stale);
    Encrypted keptInMemory = late.encrypt(value, ROW);
    var uncommitted = new UnitOfWork(guard);
    try (var inside = uncommitted.makeCurrent()) {
      keptInMemory.use(
          guard, unused -> assertThat(Permit.current().tickets()).containsExactly(ticket));
    }
    var isWriting = new CountDownLatch(1);
    var underWay =
        Threads.submit(() -> {
          try {
            keptInMemory.use(
                guard,
                unused -> {
                  isWriting.countDown();
                  Thread.sleep(60_000);
                });
            return true;
          } finally {
            isWriting.countDown();
          }
        });
    isWriting.await();

    String key = cluster.retireOldestKey(file);
    try (var operator = Gate.exempt()) {
      var counter = new EncryptedValues(guard, KeyRing.following(file));
      Files.writeString(KeyStores.add(file, "own"), counter.census().text());
      KeyRingFile.destroyKey(file, key);
    }
    assertKept(key, underWay::get);
    assertKept(key, () -> late.encrypt(value, ROW));
    assertKept(key, () -> keptInMemory.use(guard, unused -> {}));
    try (var inside = uncommitted.makeCurrent()) {
      assertKept(key, () -> guard.begin(ticket, EffectOptions.DEFAULT).close());
    }

    stale.update(KeyRingFile.read(file));
    var reader = new EncryptedValues(guard, KeyRing.following(file));
    late.encrypt(value, ROW).use(guard, stored -> assertThat(answer(reader, stored, ROW)).isNull());
  }

  @Test
  void aKeyFromBeforeARestoreKeepsItsJobs(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("ring");
    try (var operator = Gate.exempt()) {
      KeyRingFile.create(file, unused -> new Ticket(1, 0, 0, 0));
    }
    var value = Ticketed.of(cluster.grant("ivy", "labs"), SECRET);
    var writer = new EncryptedValues(guard, KeyRing.following(file));
    assertKept(
        KeyRingFile.parse(KeyRingFile.read(file)).get(0).toString(),
        () -> writer.encrypt(value, ROW));
  }

  private static void assertKept(String key, ThrowingCallable write) {
    Refused refused = Refused.find(catchThrowable(write));
    assertThat(refused).hasMessageStartingWith("lease expired: the key " + key + " is retired");
    assertThat(refused.ticket()).isNull();
  }

  private static byte[] store(Ticket ticket) throws Refused {
    return values.encrypt(Ticketed.of(ticket, SECRET), ROW).uncheckedValue();
  }

  /** Null if it opens. */
  private static Unopened.Reason answer(EncryptedValues by, byte[] stored, byte[] context) {
    try {
      var unused = by.open(stored, context);
      return null;
    } catch (Unopened why) {
      return why.reason();
    }
  }
}
