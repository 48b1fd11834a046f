package io.fenceline.effects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.sink.GuardedFile;
import java.io.BufferedOutputStream;
import java.io.BufferedWriter;
import java.io.FilterWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.io.RandomAccessFile;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Each effect's bytes reach a guarded file in one piece or not at all, whatever lies above it. */
@Tag("java17")
class GuardedFileIT extends OnCluster {
  private Path path;
  private GuardedFile file;

  @BeforeEach
  void open() throws IOException {
    path = directory.resolve("records");
    file = GuardedFile.append(path);
  }

  @AfterEach
  void close() throws IOException {
    file.close();
  }

  private void runOthers(Guard.Effect<IOException> job) throws Exception {
    inBackground(
            () -> {
              guard.run(othersTicket, job);
              return true;
            })
        .get();
  }

  private OutputStream teeToTheFile() throws IOException {
    return new Tee(Files.newOutputStream(directory.resolve("copy")), file);
  }

  @Test
  void bufferOverATeeKeepsTheJobsPiecesApart() throws Exception {
    OutputStream out = new BufferedOutputStream(teeToTheFile());
    Guard.Effect<IOException> failing =
        other -> {
          out.write("bob ".getBytes(UTF_8));
          throw new IOException("bad input");
        };
    guard.<Exception>run(
        ticket,
        permit -> {
          out.write("ann ".getBytes(UTF_8));
          assertThatThrownBy(() -> runOthers(failing)).hasMessageContaining("bad input");
          assertThat(path).as("the file before the job has ended").isEmptyFile();
        });
    assertThat(path).hasContent("ann ");
  }

  @Test
  void gzipOverATeeKeepsItsOrder() throws Exception {
    OutputStream tee = teeToTheFile();
    OutputStream out =
        guard.call(List.of(ticket), EffectOptions.DEFAULT, permit -> new GZIPOutputStream(tee));
    byte[] noise = new byte[100_000];
    new Random(1).nextBytes(noise);
    guard.<Exception>run(
        ticket,
        permit -> {
          out.write(noise);
          runOthers(other -> out.write(noise));
        });
    guard.run(ticket, permit -> out.close());
    assertThat(new GZIPInputStream(Files.newInputStream(path)).readAllBytes())
        .hasSize(2 * noise.length);
  }

  @Test
  void bufferThatIsPassedByStillLetsOneWriterInAtATime() throws Exception {
    Writer real = new OutputStreamWriter(file, UTF_8);
    List<Boolean> locked = new ArrayList<>();
    Writer unsafe =
        new FilterWriter(real) {
          @Override
          public void write(String text, int offset, int length) throws IOException {
            // A BufferedWriter locks the writer beneath it.
            locked.add(Thread.holdsLock(this));
            super.write(text, offset, length);
          }
        };
    Writer out = new BufferedWriter(unsafe) {};
    guard.run(ticket, permit -> out.write("ann"));
    assertThat(locked).containsExactly(true);
  }

  @Test
  void largeRecordIsNotTornByAnotherJob() throws Exception {
    String part = "a".repeat(1_000);
    guard.<Exception>run(
        ticket,
        permit -> {
          for (int i = 0; i < 300; i++) {
            file.write(part);
          }
          runOthers(other -> file.write("bob\n"));
          file.write("\n");
        });
    assertThat(Files.readAllLines(path)).map(String::length).containsExactly(3, 300_000);
  }

  @Test
  void recordPastTheLimitIsRefusedWhole() throws Exception {
    byte[] part = new byte[1 << 20];
    Guard.Effect<IOException> job =
        permit -> {
          for (int i = 0; i <= 64; i++) {
            file.write(part);
          }
        };
    assertThatIOException()
        .isThrownBy(() -> guard.run(ticket, job))
        .withMessageContaining("64 MiB");
    assertThat(path).isEmptyFile();
  }

  @Test
  void begunPermitsRecordIsNotTornEither() throws Exception {
    try (Permit permit = guard.begin(ticket, EffectOptions.DEFAULT)) {
      file.write("a");
      runOthers(other -> file.write("bob\n"));
      file.write("nn\n");
    }
    assertThat(path).hasContent("bob\nann\n");
  }

  @Test
  void revokedJobTakesNoOtherJobsBytesOutOfASharedWriter() throws Exception {
    Writer out = new BufferedWriter(new OutputStreamWriter(new BufferedOutputStream(file), UTF_8));
    CountDownLatch written = new CountDownLatch(1);
    Future<?> job =
        begin(permit -> {
          out.write("ann\n");
          written.countDown();
          Thread.sleep(30_000);
        });
    written.await();
    guard.<Exception>run(
        othersTicket,
        permit -> {
          out.write("bob\n");
          inBackground(this::revoke).get();
          assertRevoked(job);
        });
    assertThat(path).hasContent("bob\n");
  }

  @Test
  void failedJobLeavesNothingThroughItsWriter() throws Exception {
    Guard.Effect<IOException> job =
        permit -> {
          new OutputStreamWriter(file, UTF_8).write("half a rec");
          throw new IllegalStateException();
        };
    assertThatIllegalStateException().isThrownBy(() -> guard.run(ticket, job));
    guard.run(othersTicket, permit -> file.write("bob\n"));
    assertThat(path).hasContent("bob\n");
  }

  @Test
  void writeThatFillsTheDiskLeavesNoPartOfItsRecord() throws Exception {
    // The limit applies to all of this process's files, so this one starts with a long hole.
    long hole = 1L << 36;
    try (var sparse = new RandomAccessFile(path.toFile(), "rw");
        GuardedFile channel = GuardedFile.of(FileChannel.open(path, APPEND))) {
      sparse.setLength(hole);
      limitFiles(Long.toString(hole + 4));
      try {
        for (GuardedFile full : List.of(file, channel)) {
          assertRepeatable(
              catchThrowable(() -> guard.run(ticket, permit -> full.write("ann's\n"))));
          assertThat(sparse.length()).isEqualTo(hole);
        }
      } finally {
        limitFiles("unlimited");
      }
      guard.run(othersTicket, permit -> file.write("bob\n"));
      assertThat(sparse.length()).isEqualTo(hole + 4);
    }
  }

  private static void limitFiles(String bytes) throws Exception {
    try (Permit.Scope own = Permit.outside()) {
      String pid = Long.toString(ProcessHandle.current().pid());
      assertThat(
              new ProcessBuilder("prlimit", "--pid", pid, "--fsize=" + bytes + ":")
                  .start()
                  .waitFor())
          .isZero();
    }
  }

  @Test
  void jobWhosePrinterSwallowedARefusalIsRefused() throws Exception {
    var out = new PrintWriter(file, true, UTF_8);
    Guard.Effect<Exception> job =
        permit -> {
          host.cutOff();
          while (permit.abortedBy() == null) {
            Thread.onSpinWait();
          }
          out.println("lost");
        };
    try {
      assertThatThrownBy(() -> guard.run(ticket, job)).isInstanceOf(Refused.class);
    } finally {
      host.heal();
    }
    assertThat(guard.awaitLease(PATIENCE)).isTrue();
    guard.run(ticket, permit -> out.println("again"));
    assertThat(path).hasContent("again\n");
  }

  @Test
  void sharedGzipStreamKeepsNothingOfAJobThatHasEnded() throws Exception {
    var gzip =
        guard.call(
            List.of(othersTicket), EffectOptions.DEFAULT, permit -> new GZIPOutputStream(file));
    guard.run(ticket, permit -> gzip.write("ann".getBytes(UTF_8)));
    try (var soFar = new GZIPInputStream(Files.newInputStream(path))) {
      assertThat(soFar.readNBytes(3)).asString(UTF_8).isEqualTo("ann");
    }
  }

  @Test
  void jobsOwnGzipStreamArrivesInOnePiece() throws Exception {
    guard.<Exception>run(
        ticket,
        permit -> {
          var own = new GZIPOutputStream(file);
          own.write("ann".getBytes(UTF_8));
          runOthers(other -> {
            var others = new GZIPOutputStream(file);
            others.write("bob ".getBytes(UTF_8));
            others.finish();
          });
          own.finish();
        });
    assertThat(new GZIPInputStream(Files.newInputStream(path))).hasContent("bob ann");
  }

  @Test
  void headingOfAnEnclosingEffectComesBeforeItsRows() throws Exception {
    Writer out = new BufferedWriter(new OutputStreamWriter(file, UTF_8));
    guard.run(
        othersTicket,
        app -> {
          out.write("[");
          guard.run(ticket, row -> out.write("ann"));
          out.write("]");
        });
    assertThat(path).hasContent("[ann]");
  }

  @Test
  void onlyAnExemptScopeWritesWithoutTickets() throws Exception {
    try (Permit.Scope unit = enterUnit(List.of())) {
      assertThatIllegalStateException().isThrownBy(() -> file.write("secret"));
    }
    try (Permit.Scope heading = Gate.exempt()) {
      file.write("id,value");
    }
    assertThat(path).hasContent("id,value");
  }

  @Test
  void unitLeavesNothingInAWriterAboveTheFile() throws Exception {
    Writer out = new BufferedWriter(new OutputStreamWriter(file, UTF_8));
    try (Permit.Scope unit = enterUnit(List.of(ticket))) {
      out.write("ann");
    }
    assertThat(path).hasContent("ann");
  }

  @Test
  void revokedJobsWriteFailsNoOtherJobThatSharesItsWriter() throws Exception {
    Path shared = directory.resolve("apart");
    try (var out = new BufferedWriter(new OutputStreamWriter(GuardedFile.append(shared), UTF_8))) {
      Future<?> revoked =
          begin(permit -> {
            while (permit.abortedBy() == null) {
              Thread.onSpinWait();
            }
            out.write("ann");
          });
      guard.<Exception>run(
          othersTicket,
          permit -> {
            out.write("bob");
            inBackground(this::revoke).get();
            assertRevoked(revoked);
          });
      guard.run(othersTicket, permit -> out.write(" again"));
    }
    assertThat(shared).hasContent("bob again");
  }

  @Test
  void writerKeepsTheOrderOfAJobAndTheTaskThatItWaitsFor() throws Exception {
    Path shared = directory.resolve("ordered");
    ExecutorService pool = Executors.newSingleThreadExecutor();
    try (var out = new BufferedWriter(new OutputStreamWriter(GuardedFile.append(shared), UTF_8))) {
      guard.<Exception>run(
          ticket,
          permit -> {
            out.write("<list>");
            pool.submit(() -> out.append("<row/>")).get();
            out.write("</list>");
          });
    }
    pool.shutdown();
    assertThat(shared).hasContent("<list><row/></list>");
  }

  @Test
  void halfOfASurrogatePairStaysWithItsOwnJob() throws Exception {
    Path shared = directory.resolve("pairs");
    String pair = Character.toString(0x20BB7);
    try (var out = new BufferedWriter(new OutputStreamWriter(GuardedFile.append(shared), UTF_8))) {
      Callable<?> other =
          () ->
              guard.call(
                  List.of(othersTicket), EffectOptions.DEFAULT, permit -> out.append("bob "));
      guard.<Exception>run(
          ticket,
          permit -> {
            out.write(pair.charAt(0));
            inBackground(other).get();
            out.write(pair.charAt(1));
            out.write(pair.charAt(0));
          });
      guard.run(ticket, permit -> out.write(pair.charAt(1)));
    }
    assertThat(shared).content(UTF_8).isEqualTo("bob " + pair + pair);
  }
}
