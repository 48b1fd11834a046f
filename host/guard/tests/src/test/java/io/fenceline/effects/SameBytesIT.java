package io.fenceline.effects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.sink.GuardedFile;
import io.fenceline.guard.sink.GuardedSocketStream;
import io.fenceline.harness.FreePorts;
import java.io.BufferedOutputStream;
import java.io.BufferedWriter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * While nothing is revoked, the hooks change nothing that a reader can see. Each program runs on
 * several threads under a lock of its own, and notes in memory what it has written.
 */
@Tag("java17")
class SameBytesIT extends OnCluster {
  private static final int JOBS = 1_500;

  private interface Step {
    void write(int job, String record) throws IOException;
  }

  private interface Opener<T> {
    T open() throws IOException;
  }

  /** Returns what the program wrote, in the order of its lock. */
  private String run(Step step) throws Exception {
    StringBuilder written = new StringBuilder();
    Lock lock = new ReentrantLock(true);
    List<Callable<Boolean>> jobs = new ArrayList<>();
    for (int i = 0; i < JOBS; i++) {
      int job = i;
      byte[] noise = new byte[job % 3 == 0 ? 20 : 5_000];
      new Random(job).nextBytes(noise);
      String record = "é" + HexFormat.of().formatHex(noise) + "\n";
      jobs.add(() ->
          guard.call(
              List.of(job % 2 == 0 ? ticket : othersTicket),
              EffectOptions.DEFAULT,
              permit -> {
                lock.lock();
                try {
                  step.write(job, record);
                  return !written.append(record).isEmpty();
                } finally {
                  lock.unlock();
                }
              }));
    }
    ExecutorService pool = Executors.newFixedThreadPool(4);
    for (Future<Boolean> done : pool.invokeAll(jobs)) {
      assertThat(done.get()).isTrue();
    }
    pool.shutdown();
    return written.toString();
  }

  private <T> T inEffect(Opener<T> opener) throws Exception {
    return guard.call(List.of(ticket), EffectOptions.DEFAULT, permit -> opener.open());
  }

  private void close(Closeable out) throws Exception {
    guard.run(ticket, permit -> out.close());
  }

  private OutputStream open(Path path, boolean sink) throws IOException {
    return sink ? GuardedFile.append(path) : new FileOutputStream(path.toFile());
  }

  private static void assertSame(InputStream actual, String expected) throws IOException {
    try (actual) {
      assertThat(Arrays.mismatch(actual.readAllBytes(), expected.getBytes(UTF_8)))
          .as("the first byte that differs")
          .isNegative();
    }
  }

  @Test
  void zipFileWithAnEntryForEachJob() throws Exception {
    for (boolean sink : List.of(false, true)) {
      Path path = directory.resolve("zip-" + sink);
      var zip = new ZipOutputStream(open(path, sink));
      String written =
          run((job, record) -> {
            zip.putNextEntry(new ZipEntry("r" + job));
            zip.write(record.getBytes(UTF_8));
            // The others are left for the next job to close.
            if (job % 2 == 0) {
              zip.closeEntry();
            }
          });
      close(zip);
      var entries = new ByteArrayOutputStream();
      try (var in = new ZipInputStream(Files.newInputStream(path))) {
        while (in.getNextEntry() != null) {
          in.transferTo(entries);
        }
      }
      assertSame(new ByteArrayInputStream(entries.toByteArray()), written);
    }
  }

  @Test
  void gzipStreamThatJobsFlush() throws Exception {
    for (boolean sink : List.of(false, true)) {
      Path path = directory.resolve("gzip-" + sink);
      var gzip = inEffect(() -> new GZIPOutputStream(open(path, sink), true));
      String written =
          run((job, record) -> {
            gzip.write(record.getBytes(UTF_8));
            gzip.flush();
          });
      close(gzip);
      assertSame(new GZIPInputStream(Files.newInputStream(path)), written);
    }
  }

  @Test
  void writerOverGzipOverABuffer() throws Exception {
    for (boolean sink : List.of(false, true)) {
      Path path = directory.resolve("text-" + sink);
      var gzip = inEffect(() -> new GZIPOutputStream(new BufferedOutputStream(open(path, sink))));
      var out = new BufferedWriter(new OutputStreamWriter(gzip, UTF_8));
      String written = run((job, record) -> out.write(record));
      close(out);
      assertSame(new GZIPInputStream(Files.newInputStream(path)), written);
    }
  }

  @Test
  @SuppressWarnings("BanSerializableRead")
  void objectStream() throws Exception {
    for (boolean sink : List.of(false, true)) {
      Path path = directory.resolve("objects-" + sink);
      var out = inEffect(() -> new ObjectOutputStream(new BufferedOutputStream(open(path, sink))));
      String written = run((job, record) -> out.writeObject(List.of(record)));
      close(out);
      StringBuilder read = new StringBuilder();
      try (var in = new ObjectInputStream(Files.newInputStream(path))) {
        for (int i = 0; i < JOBS; i++) {
          read.append(((List<?>) in.readObject()).get(0));
        }
      }
      assertSame(new ByteArrayInputStream(read.toString().getBytes(UTF_8)), written);
    }
  }

  @Test
  void printerOverASocket() throws Exception {
    for (boolean sink : List.of(false, true)) {
      try (var server = new ServerSocket(FreePorts.one(), 1, InetAddress.getLoopbackAddress())) {
        Socket socket = Peer.connect(server.getLocalPort());
        Future<byte[]> read =
            inBackground(() -> {
              try (Socket accepted = server.accept()) {
                return accepted.getInputStream().readAllBytes();
              }
            });
        OutputStream raw = sink ? new GuardedSocketStream(socket) : socket.getOutputStream();
        var out = new PrintStream(new BufferedOutputStream(raw), false, UTF_8);
        String written = run((job, record) -> out.print(record));
        close(out);
        assertSame(new ByteArrayInputStream(read.get()), written);
      }
    }
  }

  @Test
  void writerOverAGuardedFileHasEachLineOnce() throws Exception {
    Path path = directory.resolve("lines");
    var out = new BufferedWriter(new OutputStreamWriter(open(path, true), UTF_8));
    String written = run((job, record) -> out.write(record));
    close(out);
    assertThat(
            Files.readAllLines(path).stream()
                .sorted()
                .toList()
                .equals(written.lines().sorted().toList()))
        .isTrue();
  }
}
