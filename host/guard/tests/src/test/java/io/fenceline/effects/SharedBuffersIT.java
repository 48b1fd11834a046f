package io.fenceline.effects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.UnitOfWork;
import java.io.BufferedOutputStream;
import java.io.BufferedWriter;
import java.io.ByteArrayOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.Socket;
import java.nio.channels.AsynchronousSocketChannel;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.UnaryOperator;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.InflaterInputStream;
import org.apache.hc.core5.http.impl.io.IdentityOutputStream;
import org.apache.hc.core5.http.impl.io.SessionOutputBufferImpl;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A job that returns has its bytes in the output, and one that fails leaves none for later. */
@Tag("java17")
class SharedBuffersIT extends OnCluster {
  private static final byte[] SECRET = "secret".getBytes(UTF_8);

  @Test
  void interruptedJobLeavesASharedChannelOpen() throws Exception {
    try (Peer peer = new Peer();
        var out =
            new BufferedWriter(Channels.newWriter(SocketChannel.open(peer.address()), UTF_8))) {
      guard.run(othersTicket, permit -> out.write("bob "));
      CountDownLatch written = new CountDownLatch(1);
      Future<?> job =
          begin(permit -> {
            out.write("ann ");
            written.countDown();
            try {
              Thread.sleep(30_000);
            } catch (InterruptedException e) {
              Thread.currentThread().interrupt();
              throw e;
            }
          });
      written.await();
      revoke();
      assertRevoked(job);
      guard.run(othersTicket, permit -> out.write("bob"));
      assertThat(peer.in().readNBytes(11)).asString(UTF_8).isEqualTo("bob ann bob");
    }
  }

  @Test
  void cancelledJobLeavesASharedFileOpenAndKeepsItsInterrupt() throws Exception {
    Path path = directory.resolve("shared");
    try (var out = Channels.newWriter(FileChannel.open(path, CREATE, APPEND), UTF_8)) {
      guard.run(
          ticket,
          permit -> {
            out.write("ann ");
            Thread.currentThread().interrupt();
          });
      assertThat(Thread.interrupted()).isTrue();
      guard.run(othersTicket, permit -> out.write("bob"));
    }
    assertThat(path).hasContent("ann bob");
  }

  @Test
  void everyJobFailsOnceTheChannelBeneathItsWriterIsClosed() throws Exception {
    FileChannel channel = FileChannel.open(directory.resolve("shared"), CREATE, APPEND);
    Writer out = new BufferedWriter(Channels.newWriter(channel, UTF_8));
    channel.close();
    for (int i = 0; i < 3; i++) {
      assertRepeatable(catchThrowable(() -> guard.run(ticket, permit -> out.write("lost"))));
    }
  }

  @Test
  void writerThatAnotherThreadClosesHasItsBytesWritten() throws Exception {
    Path path = directory.resolve("shared");
    Writer out = Files.newBufferedWriter(path);
    guard.<Exception>run(
        ticket,
        permit -> {
          out.write("ann");
          inBackground(
                  () -> {
                    out.close();
                    return true;
                  })
              .get();
        });
    assertThat(path).hasContent("ann");
  }

  @Test
  void begunPermitWhoseFlushFailsThrowsWhenItIsClosed() throws Exception {
    Path path = directory.resolve("records");
    Disk disk = new Disk(path);
    try (Writer out = new BufferedWriter(new OutputStreamWriter(disk, UTF_8))) {
      disk.full = true;
      Permit permit = guard.begin(ticket, EffectOptions.DEFAULT);
      out.write("lost");
      assertRepeatable(catchThrowable(permit::close));
      assertThat(permit.remaining()).as("the permit is closed").isZero();
      disk.full = false;
      guard.run(othersTicket, next -> out.write("a later record"));
    }
    assertThat(path).hasContent("a later record");
  }

  @Test
  void bytesOfAFailedFlushDoNotLeaveAfterTheReceipt() throws Exception {
    Path path = directory.resolve("records");
    Disk disk = new Disk(path);
    try (OutputStream out = new BufferedOutputStream(disk)) {
      disk.full = true;
      assertRepeatable(catchThrowable(() -> guard.run(ticket, permit -> out.write(SECRET))));
      guard.run(
          ticket,
          permit -> {
            out.write(SECRET);
            assertThatIOException().isThrownBy(out::flush);
          });
      revoke();
      disk.full = false;
      guard.run(othersTicket, permit -> out.write('b'));
    }
    assertThat(path).hasContent("b");
  }

  @Test
  void jobMayRepeatItsOwnFlush() throws Exception {
    Path path = directory.resolve("records");
    Disk disk = new Disk(path);
    try (OutputStream out = new BufferedOutputStream(disk)) {
      guard.run(
          ticket,
          permit -> {
            out.write('a');
            disk.full = true;
            assertThatIOException().isThrownBy(out::flush);
            disk.full = false;
            out.flush();
          });
    }
    assertThat(path).hasContent("a");
  }

  @Test
  void jobFailsIfAnothersFlushLostItsBytes() throws Exception {
    Disk disk = new Disk(directory.resolve("records"));
    try (Writer out = new OutputStreamWriter(disk, UTF_8)) {
      Guard.Effect<Exception> job =
          permit -> {
            out.write("ann");
            disk.full = true;
            Callable<Throwable> other =
                () -> catchThrowable(() -> guard.run(othersTicket, next -> out.write("bob")));
            assertRepeatable(inBackground(other).get());
            disk.full = false;
          };
      assertRepeatable(catchThrowable(() -> guard.run(ticket, job)));
    }
  }

  @Test
  void jobFailsIfAPrinterSwallowedItsFailure() throws Exception {
    try (var stream = new PrintStream(new FileOutputStream("/dev/full"), true, UTF_8);
        var writer = new PrintWriter(new FileOutputStream("/dev/full"), true, UTF_8)) {
      assertRepeatable(catchThrowable(() -> guard.run(ticket, permit -> stream.println("lost"))));
      assertRepeatable(catchThrowable(() -> guard.run(ticket, permit -> writer.println("lost"))));
    }
  }

  @Test
  void compressedStreamWithAGapTakesNoMoreJobs() throws Exception {
    try (Disk disk = new Disk(directory.resolve("records.gz"))) {
      OutputStream out =
          guard.call(List.of(ticket), EffectOptions.DEFAULT, permit -> new GZIPOutputStream(disk));
      disk.full = true;
      assertRepeatable(catchThrowable(() -> guard.run(ticket, permit -> out.write(SECRET))));
      disk.full = false;
      assertRepeatable(catchThrowable(() -> guard.run(othersTicket, permit -> out.write('b'))));
    }
  }

  @Test
  void pooledDeflaterIsNotEmptiedIntoAStreamThatHasFinished() throws Exception {
    Path first = directory.resolve("first");
    Path second = directory.resolve("second");
    Deflater pooled = new Deflater();
    try (OutputStream one = Files.newOutputStream(first);
        var two = new DeflaterOutputStream(Files.newOutputStream(second), pooled)) {
      guard.run(
          ticket,
          permit -> {
            var own = new DeflaterOutputStream(one, pooled);
            own.write(SECRET);
            own.finish();
            pooled.reset();
            pooled.setInput(SECRET);
            assertThat(pooled.deflate(new byte[100])).isLessThan(SECRET.length);
          });
      assertThat(Files.size(first)).isEqualTo(14);
      pooled.reset();
      guard.run(othersTicket, permit -> two.write('b'));
    }
    assertThat(new InflaterInputStream(Files.newInputStream(second))).hasContent("b");
  }

  @Test
  void permitBegunInsideAnEffectFlushesItsOwnBytes() throws Exception {
    Path path = directory.resolve("records");
    try (Writer out = Files.newBufferedWriter(path)) {
      guard.run(
          othersTicket,
          app -> {
            try (Permit row = guard.begin(ticket, EffectOptions.DEFAULT)) {
              assertThat(Permit.current().tickets()).containsExactly(ticket, othersTicket);
              out.write("ann");
            }
            assertThat(path).hasContent("ann");
            assertThat(Permit.current()).isSameAs(app);
          });
    }
  }

  @Test
  void permitThatOutlastsTheEffectThatBeganItLeavesThatOnesTickets() throws Exception {
    try (Permit later =
        guard.call(
            List.of(ticket),
            EffectOptions.DEFAULT,
            permit -> guard.begin(othersTicket, EffectOptions.DEFAULT))) {
      assertThat(Permit.current()).isSameAs(later);
      assertThat(later.tickets()).containsExactly(othersTicket);
    }
  }

  @Test
  void permitThatIsClosedEarlyOrByAnotherThreadFlushesFirst() throws Exception {
    Path path = directory.resolve("records");
    try (Writer out = Files.newBufferedWriter(path)) {
      Permit begun = guard.begin(ticket, EffectOptions.DEFAULT);
      out.write("begun");
      inBackground(Executors.callable(begun::close)).get();
      assertThat(path).hasContent("begun");
      assertThat(Permit.current()).isNull();
      guard.run(
          ticket,
          permit -> {
            out.write(" early");
            permit.close();
            assertThat(path).hasContent("begun early");
          });
    }
  }

  @Test
  void unitHearsOfARefusalThatItsPrinterSwallowed() throws Exception {
    Path path = directory.toRealPath().resolve("lines");
    List<Gate.Report> reports = new CopyOnWriteArrayList<>();
    Gate.reportTo(reports::add);
    UnitOfWork unit = new UnitOfWork(guard);
    unit.add(List.of(ticket));
    try (var out = new PrintWriter(path.toFile(), UTF_8)) {
      inOutage(() -> {
        try (Permit.Scope scope = unit.makeCurrent()) {
          return out.append("lost");
        }
      });
    }
    assertThat(reports).map(Gate.Report::destination).containsExactly("file:" + path);
    assertThat(unit.abortedBy()).isNotNull();
  }

  @Test
  void bufferOverAnAsynchronousChannelTakesNothingWithoutAPermit() throws Exception {
    try (Peer peer = new Peer();
        var channel = AsynchronousSocketChannel.open()) {
      channel.connect(peer.address()).get();
      OutputStream out = new BufferedOutputStream(Channels.newOutputStream(channel));
      assertThatIOException()
          .isThrownBy(() -> out.write(SECRET))
          .withMessageContaining("no permit");
      assertThat(peer.in().read()).isNegative();
    }
  }

  /** It keeps nothing, and is no {@code FilterOutputStream}. */
  private static OutputStream passingOn(OutputStream real) {
    return new OutputStream() {
      @Override
      public void write(int b) throws IOException {
        real.write(b);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        real.write(bytes, offset, length);
      }
    };
  }

  @Test
  void bufferAboveTheApplicationsOwnStreamTakesNothingFromARevokedUnit() throws Exception {
    Path path = directory.resolve("shared");
    try (OutputStream file = new FileOutputStream(path.toFile())) {
      OutputStream out = new BufferedOutputStream(passingOn(file));
      revoke();
      try (Permit.Scope unit = enterUnit(List.of(ticket))) {
        assertRevoked(catchThrowable(() -> out.write(SECRET)));
      }
      guard.run(othersTicket, permit -> out.write('b'));
    }
    assertThat(path).hasContent("b");
  }

  @Test
  void bytesThatAnotherJobFlushesThroughTheApplicationsOwnStreamStayHeld() throws Exception {
    assertFlushedBytesStayHeld(SharedBuffersIT::passingOn);
  }

  private void assertFlushedBytesStayHeld(UnaryOperator<OutputStream> layer) throws Exception {
    try (Peer peer = new Peer()) {
      Socket socket = peer.connect();
      var out = new BufferedOutputStream(layer.apply(socket.getOutputStream()), 2 * Peer.BYTES);
      Callable<Throwable> other =
          () -> catchThrowable(() -> guard.run(othersTicket, next -> out.write(1)));
      guard.<Exception>run(
          ticket,
          permit -> {
            out.write(new byte[Peer.BYTES]);
            assertThat(inBackground(other).get()).isNull();
          });
      revoke();
      peer.assertNothingMoreArrives();
      assertThatIOException().as("the other job's byte was dropped too").isThrownBy(socket::close);
    }
  }

  /** Its first branch needs no permit. */
  private static OutputStream tee(OutputStream second) {
    OutputStream first = new FileOutputStream(FileDescriptor.err);
    return new OutputStream() {
      @Override
      public void write(int b) throws IOException {
        write(new byte[] {(byte) b}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        first.write(bytes, offset, 0);
        second.write(bytes, offset, length);
      }
    };
  }

  private static OutputStream filteringTee(OutputStream branch) {
    return new FilterOutputStream(new FileOutputStream(FileDescriptor.err)) {
      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        branch.write(bytes, offset, length);
      }
    };
  }

  /** It has its targets in whichever of those is not empty. */
  private static OutputStream fanOut(
      List<? extends OutputStream> listed, Map<String, OutputStream> named, OutputStream... more) {
    return new OutputStream() {
      private final List<? extends OutputStream> list = listed;
      private final Map<String, OutputStream> map = named;
      private final OutputStream[] array = more;

      @Override
      public void write(int b) throws IOException {
        write(new byte[] {(byte) b}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        for (var targets : List.of(list, map.values(), List.of(array))) {
          for (OutputStream target : targets) {
            target.write(bytes, offset, length);
          }
        }
      }
    };
  }

  /** Ways down that the guard cannot be sure of. */
  static List<Named<UnaryOperator<OutputStream>>> sideWays() {
    return List.of(
        Named.of("a tee", SharedBuffersIT::tee),
        Named.of("a list of targets", real -> fanOut(List.of(real), Map.of())),
        Named.of("a map of targets", real -> fanOut(List.of(), Map.of("only", real))),
        Named.of("an array of targets", real -> fanOut(List.of(), Map.of(), real)),
        Named.of("a filter with a branch", SharedBuffersIT::filteringTee),
        Named.of(
            "a library's stream",
            real -> new IdentityOutputStream(new SessionOutputBufferImpl(8), real)));
  }

  @ParameterizedTest
  @MethodSource("sideWays")
  void bufferAboveAnUnknownStreamKeepsNothingOfAUnits(UnaryOperator<OutputStream> layer)
      throws Exception {
    Path path = directory.resolve("shared");
    try (OutputStream file = new FileOutputStream(path.toFile())) {
      Writer out = new BufferedWriter(new OutputStreamWriter(layer.apply(file), UTF_8));
      try (Permit.Scope unit = enterUnit(List.of(ticket))) {
        out.write("early ");
        revoke();
        assertThat(path).as("the file at the receipt").hasContent("early ");
        assertRevoked(catchThrowable(() -> out.write("late ")));
      }
      guard.run(othersTicket, permit -> out.write("valid"));
    }
    assertThat(path).hasContent("early valid");
  }

  private static OutputStream callingBack(OutputStream real) {
    Guard.HandOver<byte[], IOException> callback = real::write;
    return new OutputStream() {
      @Override
      public void write(int b) throws IOException {
        write(new byte[] {(byte) b}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        callback.accept(Arrays.copyOfRange(bytes, offset, offset + length));
      }
    };
  }

  @Test
  void bufferAboveACallbackKeepsNothingOfAUnits() throws Exception {
    bufferAboveAnUnknownStreamKeepsNothingOfAUnits(SharedBuffersIT::callingBack);
    grant();
    bufferAboveAnUnknownStreamKeepsNothingOfAUnits(real -> tee(callingBack(real)));
  }

  @Test
  void compressorAboveACallbackKeepsNothingOfAnEffects() throws Exception {
    Path path = directory.resolve("shared");
    try (OutputStream file = new FileOutputStream(path.toFile())) {
      var out = new DeflaterOutputStream(callingBack(file));
      guard.run(ticket, permit -> out.write("early".getBytes(UTF_8)));
      revoke();
    }
    try (var in = new InflaterInputStream(Files.newInputStream(path))) {
      assertThat(in.readNBytes(5)).asString(UTF_8).isEqualTo("early");
    }
  }

  @ParameterizedTest
  @MethodSource("sideWays")
  void bytesThatAnotherJobFlushesThroughAnUnknownStreamStayHeld(UnaryOperator<OutputStream> layer)
      throws Exception {
    assertFlushedBytesStayHeld(layer);
  }

  @ParameterizedTest
  @MethodSource("sideWays")
  void bytesThatAUnitSendsThroughAnUnknownStreamStayHeld(UnaryOperator<OutputStream> layer)
      throws Exception {
    for (boolean prints : List.of(false, true)) {
      grant();
      try (Peer peer = new Peer();
          Socket socket = peer.connect();
          Permit.Scope unit = enterUnit(List.of(ticket))) {
        OutputStream out = layer.apply(socket.getOutputStream());
        if (prints) {
          new PrintStream(out, false, UTF_8).print("x".repeat(Peer.BYTES));
        } else {
          new BufferedOutputStream(out).write(new byte[Peer.BYTES]);
        }
        revoke();
        peer.assertNothingMoreArrives();
      }
    }
  }

  /** Writes to one of its targets at a time. */
  private static final class Router extends OutputStream {
    final List<OutputStream> targets = new ArrayList<>();
    int chosen;

    @Override
    public void write(int b) throws IOException {
      write(new byte[] {(byte) b}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      targets.get(chosen).write(bytes, offset, length);
    }

    @Override
    public void flush() throws IOException {
      targets.get(chosen).flush();
    }
  }

  @Test
  void unitLeavesAloneTheOutputsThatItsBytesDoNotReach() throws Exception {
    Path copy = directory.resolve("copy");
    var cat = new ProcessBuilder("cat").redirectOutput(copy.toFile());
    Process child = guard.call(List.of(othersTicket), EffectOptions.DEFAULT, permit -> cat.start());
    try (Peer bobs = new Peer();
        Socket socket = bobs.connect();
        OutputStream anns = Files.newOutputStream(directory.resolve("ann"))) {
      var router = new Router();
      router.targets.addAll(List.of(socket.getOutputStream(), anns, child.getOutputStream()));
      OutputStream out = new BufferedOutputStream(router);
      for (Ticket writer : List.of(othersTicket, ticket, othersTicket)) {
        try (Permit.Scope unit = enterUnit(List.of(writer))) {
          out.write(new byte[Peer.BYTES]);
        }
        router.chosen++;
      }
      revoke();
      assertThat(bobs.in().readNBytes(Peer.BYTES)).hasSize(Peer.BYTES);
    } finally {
      child.getOutputStream().close();
    }
    child.waitFor();
    assertThat(copy).hasSize(Peer.BYTES);
  }

  @Test
  void unitReachesNoOutsideChildThroughABuffer() throws Exception {
    Path copy = directory.resolve("copy");
    for (UnaryOperator<OutputStream> layer :
        List.<UnaryOperator<OutputStream>>of(pipe -> pipe, SharedBuffersIT::tee)) {
      Process outside;
      try (Permit.Scope noPatientData = Gate.exempt()) {
        outside = new ProcessBuilder("cat").redirectOutput(copy.toFile()).start();
      }
      Writer out = new OutputStreamWriter(layer.apply(outside.getOutputStream()), UTF_8);
      try (Permit.Scope unit = enterUnit(List.of(ticket))) {
        assertThat(catchThrowable(() -> out.write("secret")))
            .isInstanceOf(UnsupportedOperationException.class);
      }
      outside.waitFor();
      assertThat(copy).isEmptyFile();
    }
  }

  @Test
  void applicationsStreamThatFillsMemoryNeedsNoPermit() throws Exception {
    Path path = directory.resolve("later");
    try (OutputStream file = new FileOutputStream(path.toFile())) {
      var gathering =
          new ByteArrayOutputStream() {
            void send() throws IOException {
              writeTo(file);
            }
          };
      new OutputStreamWriter(gathering, UTF_8).append("valid").flush();
      guard.run(ticket, permit -> gathering.send());
    }
    assertThat(path).hasContent("valid");
  }

  @Test
  void applicationsStreamThatAlsoPrintsIsNotTakenForALog() throws Exception {
    try (Disk disk = new Disk(directory.resolve("records"))) {
      class Tee extends OutputStream {
        final OutputStream first = new FileOutputStream(FileDescriptor.err);
        final OutputStream second = disk;

        @Override
        public void write(int b) throws IOException {
          first.write(b);
          second.write(new byte[] {(byte) b});
        }
      }
      Writer out = new OutputStreamWriter(new Tee(), UTF_8);
      Callable<Throwable> other =
          () -> catchThrowable(() -> guard.run(othersTicket, next -> out.write("b")));
      Guard.Effect<Exception> job =
          permit -> {
            out.write("a");
            disk.full = true;
            assertRepeatable(inBackground(other).get());
            disk.full = false;
          };
      assertRepeatable(catchThrowable(() -> guard.run(ticket, job)));
    }
  }
}
