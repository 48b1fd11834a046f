package io.fenceline.effects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.fenceline.guard.Gate;
import io.fenceline.guard.Permit;
import io.fenceline.guard.sink.GuardedFile;
import io.fenceline.guard.sink.GuardedSocketStream;
import io.fenceline.harness.Wait;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.FileOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import javax.crypto.Cipher;
import javax.crypto.CipherInputStream;
import javax.crypto.CipherOutputStream;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Streams in which each byte depends on those before stay readable for the jobs that share them.
 */
@Tag("java17")
class ChainedStreamsIT extends OnCluster {
  enum Kind {
    GZIP,
    CIPHER,
    OBJECTS;

    OutputStream over(OutputStream out) throws Exception {
      try (Permit.Scope heading = Gate.exempt()) {
        return switch (this) {
          case GZIP -> new GZIPOutputStream(out, true);
          case CIPHER -> new CipherOutputStream(out, cipher());
          case OBJECTS -> new ObjectOutputStream(out);
        };
      }
    }

    String read(byte[] bytes) throws Exception {
      InputStream in = new ByteArrayInputStream(bytes);
      if (this != OBJECTS) {
        in = this == GZIP ? new GZIPInputStream(in) : new CipherInputStream(in, cipher());
        return new String(in.readAllBytes(), UTF_8);
      }
      var text = new StringBuilder();
      for (var objects = new ObjectInputStream(in); in.available() > 0; ) {
        text.append(((String[]) objects.readObject())[0]);
      }
      return text.toString();
    }
  }

  enum Bottom {
    CHANNEL,
    GUARDED_FILE,
    GUARDED_SOCKET,
    TEE_OF_FILES,
    TEE_TO_SOCKET,
    TEE_TO_GUARDED_FILE
  }

  private record Destination(OutputStream out, Callable<byte[]> content) {}

  private static Cipher cipher() throws Exception {
    Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
    byte[] zeroes = new byte[16];
    cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(zeroes, "AES"), new IvParameterSpec(zeroes));
    return cipher;
  }

  private static void put(OutputStream out, String text) throws IOException {
    if (out instanceof ObjectOutputStream objects) {
      objects.writeObject(new String[] {text});
    } else {
      out.write(text.getBytes(UTF_8));
    }
  }

  private Destination teeTo(Destination last) throws IOException {
    OutputStream copy = Files.newOutputStream(directory.resolve("copy"));
    return new Destination(new Tee(copy, last.out()), last.content());
  }

  private Destination open(Bottom bottom, Peer peer) throws IOException {
    Path path = directory.resolve("shared");
    return switch (bottom) {
      case CHANNEL -> new Destination(Files.newOutputStream(path), () -> Files.readAllBytes(path));
      case GUARDED_FILE ->
          new Destination(GuardedFile.append(path), () -> Files.readAllBytes(path));
      case TEE_OF_FILES -> teeTo(open(Bottom.CHANNEL, peer));
      case TEE_TO_GUARDED_FILE -> teeTo(open(Bottom.GUARDED_FILE, peer));
      case TEE_TO_SOCKET -> teeTo(open(Bottom.GUARDED_SOCKET, peer));
      case GUARDED_SOCKET ->
          new Destination(new GuardedSocketStream(peer.connect()), () -> peer.in().readAllBytes());
    };
  }

  @ParameterizedTest
  @CsvSource({
    "CIPHER,CHANNEL",
    "CIPHER,GUARDED_SOCKET",
    "OBJECTS,CHANNEL",
    "OBJECTS,GUARDED_SOCKET"
  })
  void effectThatWritesAfterItsAbortDamagesNothing(Kind kind, Bottom bottom) throws Exception {
    try (Peer peer = new Peer()) {
      Destination destination = open(bottom, peer);
      OutputStream out = kind.over(destination.out());
      guard.run(othersTicket, permit -> put(out, "bob "));
      Future<?> job =
          begin(permit -> {
            spinAfterAbort(permit, 30);
            put(out, "ann ");
          });
      revoke();
      var unused = catchThrowable(job::get);
      guard.run(othersTicket, permit -> put(out, "bob"));
      guard.run(othersTicket, permit -> out.close());
      assertThat(kind.read(destination.content().call())).isIn("bob ann bob", "bob bob");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"CIPHER", "OBJECTS"})
  void effectThatIgnoresItsAbortIsRefusedAboveTheStream(Kind kind) throws Exception {
    Path path = directory.resolve("shared");
    OutputStream out = kind.over(new FileOutputStream(path.toFile()));
    Future<?> job =
        begin(permit -> {
          spinAfterAbort(permit, 600);
          put(out, "ann ");
        });
    revoke();
    assertRevoked(job);
    guard.run(othersTicket, permit -> put(out, "bob"));
    out.close();
    assertThat(kind.read(Files.readAllBytes(path))).isEqualTo("bob");
  }

  private static void spinAfterAbort(Permit permit, int millis) {
    while (permit.abortedBy() == null) {
      Thread.onSpinWait();
    }
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < TimeUnit.MILLISECONDS.toNanos(millis)) {
      Thread.onSpinWait();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "GZIP,GUARDED_FILE",
    "GZIP,GUARDED_SOCKET",
    "GZIP,TEE_OF_FILES",
    "GZIP,TEE_TO_SOCKET",
    "GZIP,TEE_TO_GUARDED_FILE",
    "CIPHER,TEE_OF_FILES",
    "CIPHER,GUARDED_FILE",
    "OBJECTS,GUARDED_FILE"
  })
  void unitThatIsRevokedDuringItsWriteDamagesNothing(Kind kind, Bottom bottom) throws Exception {
    try (Peer peer = new Peer()) {
      Destination destination = open(bottom, peer);
      var revoking =
          new FilterOutputStream(destination.out()) {
            volatile boolean armed;

            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
              if (armed) {
                armed = false;
                var unused = inBackground(ChainedStreamsIT.this::revoke);
                while (!guard.isKnownRevoked(ticket)) {
                  Thread.onSpinWait();
                }
              }
              out.write(bytes, offset, length);
            }
          };
      OutputStream out = kind.over(revoking);
      revoking.armed = true;
      try (Permit.Scope unit = enterUnit(List.of(ticket))) {
        put(out, "ann ");
      }
      try (Permit.Scope unit = enterUnit(List.of(othersTicket))) {
        put(out, "bob");
        out.close();
      }
      assertThat(kind.read(destination.content().call())).isEqualTo("ann bob");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"CIPHER", "OBJECTS"})
  void streamWithAGapTakesNoMoreJobs(Kind kind) throws Exception {
    try (Disk disk = new Disk(directory.resolve("shared"))) {
      OutputStream out = kind.over(disk);
      disk.full = true;
      assertRepeatable(catchThrowable(() -> guard.run(ticket, permit -> put(out, "ann"))));
      disk.full = false;
      assertRepeatable(catchThrowable(() -> guard.run(othersTicket, permit -> put(out, "bob"))));
    }
  }

  @Test
  void jobsMayTakeTurnsByLockingAStreamBeneathTheirs() throws Exception {
    Path path = directory.resolve("shared");
    OutputStream file = new BufferedOutputStream(new FileOutputStream(path.toFile())) {};
    OutputStream gzip = Kind.GZIP.over(file);
    CountDownLatch written = new CountDownLatch(1);
    CountDownLatch locked = new CountDownLatch(1);
    Thread[] first = new Thread[1];
    Future<?> job =
        begin(permit -> {
          first[0] = Thread.currentThread();
          synchronized (file) {
            put(gzip, "ann ");
          }
          written.countDown();
          locked.await();
        });
    written.await();
    guard.<Exception>run(
        othersTicket,
        permit -> {
          synchronized (file) {
            locked.countDown();
            Wait.until("its flush", PATIENCE, () -> first[0].getState() == Thread.State.BLOCKED);
            put(gzip, "bob");
          }
        });
    job.get();
    gzip.close();
    assertThat(Kind.GZIP.read(Files.readAllBytes(path))).isEqualTo("ann bob");
  }
}
