package io.fenceline.effects;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.util.concurrent.MoreExecutors;
import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.sink.HandOff;
import io.fenceline.harness.FreePorts;
import io.fenceline.harness.Threads;
import io.fenceline.harness.Wait;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.logging.LoggingHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;
import okio.BufferedSink;
import okio.Okio;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.core.ObjectWriteContext;

/** Data that gets away from its effect, and what a refusal does to the output and the log. */
@Tag("java17")
class GateIT extends OnCluster {
  private static final String SECRET = "secret";

  private static void write(Writer out, String text) {
    try {
      out.write(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The task hooks leave alone a task whose class is not the effect's own. */
  private static Callable<Object> ofAnotherJar(Runnable task) {
    return Executors.callable(task);
  }

  @Test
  void taskThatNoHookFollowsWritesNothing() throws Exception {
    Path path = directory.resolve("late");
    ExecutorService virtual = Threads.virtual();
    ExecutorService pool = Executors.newSingleThreadExecutor();
    CountDownLatch receipt = new CountDownLatch(1);
    Runnable late =
        () -> {
          try {
            receipt.await();
            Files.writeString(path, SECRET);
          } catch (IOException | InterruptedException e) {
            throw new IllegalStateException(e);
          }
        };
    List<Future<?>> tasks =
        guard.call(
            List.of(ticket),
            EffectOptions.DEFAULT,
            permit -> List.of(virtual.submit(ofAnotherJar(late)), pool.submit(ofAnotherJar(late))));
    revoke();
    receipt.countDown();
    tasks.forEach(task -> assertThatThrownBy(task::get).isNotNull());
    assertThat(path).doesNotExist();
    List.of(virtual, pool).forEach(ExecutorService::shutdown);
  }

  @Test
  void taskOnAVirtualThreadWritesUnderItsEffectsTickets() throws Exception {
    Path path = directory.resolve("valid");
    ExecutorService virtual = Threads.virtual();
    Callable<Path> task = () -> Files.writeString(path, "valid");
    guard.<Exception>run(ticket, permit -> virtual.submit(task).get());
    guard.<Exception>run(ticket, permit -> virtual.invokeAll(List.of(task)).get(0).get());
    assertThat(path).hasContent("valid");
    virtual.shutdown();
  }

  @Test
  void taskThatALibraryWrapsIsRefusedWithARemedyThatWorks() throws Exception {
    Path path = directory.resolve("wrapped");
    ExecutorService pool = Executors.newSingleThreadExecutor();
    Executor guava = MoreExecutors.newSequentialExecutor(pool);
    Callable<Path> task = () -> Files.writeString(path, "valid");
    var bare = new FutureTask<>(task);
    guard.run(ticket, permit -> guava.execute(bare));
    assertThatThrownBy(bare::get).hasMessageContainingAll(path.toString(), "HandOff");
    assertThat(Gate.refusedDestinations()).contains("file:" + path);
    var carried = new FutureTask<>(task);
    guard.run(ticket, permit -> guava.execute(HandOff.runnable(carried)));
    assertThat(carried.get()).hasContent("valid");
    pool.shutdown();
  }

  @Test
  void bytesWithNoPermitNeverEnterASharedBuffer() throws Exception {
    Path path = directory.resolve("shared");
    try (Writer shared = Files.newBufferedWriter(path)) {
      guard.run(ticket, permit -> shared.write("early"));
      assertThatIOException().isThrownBy(() -> shared.write(SECRET));
      assertThatIOException()
          .isThrownBy(() -> guard.run(othersTicket, permit -> shared.write("other")))
          .withMessageContaining("open the output again");
    }
    assertThat(path).hasContent("early");
  }

  @Test
  void refusedFlushOfALibrarysBufferDoesNotLeaveWithTheNextPatients() throws Exception {
    Path path = directory.resolve("shared");
    OutputStream file = new FileOutputStream(path.toFile());
    StringBuilder kept = new StringBuilder(SECRET);
    assertThatIOException().isThrownBy(() -> file.write(kept.toString().getBytes(UTF_8)));
    kept.append("other");
    assertThatIOException()
        .isThrownBy(
            () -> guard.run(othersTicket, permit -> file.write(kept.toString().getBytes(UTF_8))));
    file.close();
    assertThat(path).isEmptyFile();
  }

  @Test
  void generatorThatIsClosedLaterWritesNothing() throws Exception {
    Path path = directory.resolve("json");
    JsonGenerator json =
        new JsonFactory().createGenerator(new BufferedOutputStream(Files.newOutputStream(path)));
    guard.run(ticket, permit -> json.writeString(SECRET));
    revoke();
    assertThatIOException().isThrownBy(json::close);
    assertThat(path).isEmptyFile();
  }

  private interface Text {
    void write(String text) throws IOException;
  }

  @ParameterizedTest
  @ValueSource(strings = {"bytes", "characters", "Jackson 3", "Okio", "Okio's stream"})
  void sharedGeneratorSendsEachJobsBytesOnlyUnderItsOwnTickets(String kind) throws Exception {
    Path path = directory.resolve("json");
    OutputStream file = new BufferedOutputStream(Files.newOutputStream(path));
    Text json;
    Closeable end;
    if (kind.equals("Jackson 3")) {
      var generator =
          new tools.jackson.core.json.JsonFactory()
              .createGenerator(ObjectWriteContext.empty(), file);
      json = generator::writeString;
      end = generator;
    } else if (kind.startsWith("Okio")) {
      BufferedSink sink = Okio.buffer(Okio.sink(file));
      Text raw =
          kind.equals("Okio")
              ? sink::writeUtf8
              : text -> sink.outputStream().write(text.getBytes(UTF_8));
      json = text -> raw.write((text.equals("early") ? "\"" : " \"") + text + '"');
      end = sink;
    } else {
      JsonGenerator generator =
          kind.equals("bytes")
              ? new JsonFactory().createGenerator(file)
              : new JsonFactory().createGenerator(new OutputStreamWriter(file, UTF_8));
      json = generator::writeString;
      end = generator;
    }
    guard.run(ticket, permit -> json.write("early"));
    try (Permit.Scope unit = enterUnit(List.of(othersTicket))) {
      json.write("valid");
    }
    guard.run(ticket, permit -> json.write(SECRET));

    revoke();

    Throwable inUnit;
    try (Permit.Scope unit = enterUnit(List.of(othersTicket))) {
      inUnit = catchThrowable(() -> json.write("repeated"));
    }
    Throwable closing = catchThrowable(() -> guard.run(othersTicket, permit -> end.close()));
    file.close();
    assertThat(path).hasContent("\"early\" \"valid\"");
    assertRepeatable(inUnit);
    assertRepeatable(closing);
  }

  @Test
  void sharedXmlWriterSendsEachJobsTextOnlyUnderItsOwnTickets() throws Exception {
    Path path = directory.resolve("records");
    try (OutputStream file = Files.newOutputStream(path)) {
      var shared = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(file, "ISO-8859-1");
      guard.run(ticket, permit -> shared.writeCharacters("early "));
      guard.run(othersTicket, permit -> shared.writeCharacters("valid"));
      guard.run(ticket, permit -> shared.writeCharacters(SECRET));
      revoke();
      Throwable failure = catchThrowable(() -> guard.run(othersTicket, permit -> shared.flush()));
      assertThat(path).hasContent("early valid");
      assertRepeatable(failure.getCause());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "ISO-8859-1"})
  void andSoDoesOneThatKeepsATagToRepairItsNamespaces(String encoding) throws Exception {
    Path path = directory.resolve("records");
    var factory = XMLOutputFactory.newDefaultFactory();
    factory.setProperty(XMLOutputFactory.IS_REPAIRING_NAMESPACES, true);
    try (OutputStream file = Files.newOutputStream(path)) {
      var shared = factory.createXMLStreamWriter(file, encoding);
      guard.run(ticket, permit -> writeTag(shared, "early"));
      try (Permit.Scope unit = enterUnit(List.of(othersTicket))) {
        writeTag(shared, "valid");
      }
      guard.run(ticket, permit -> writeTag(shared, SECRET));
      revoke();
      Throwable failure =
          catchThrowable(() -> guard.run(othersTicket, permit -> writeTag(shared, "repeated")));
      assertThat(path).hasContent("<r v=\"early\"/><r v=\"valid\"/><");
      assertRepeatable(failure.getCause());
    }
  }

  private static void writeTag(XMLStreamWriter xml, String value) throws XMLStreamException {
    xml.writeEmptyElement("r");
    xml.writeAttribute("v", value);
    xml.flush();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Guava", "Caffeine", "Caffeine with a limit"})
  void librarysCacheGivesNothingAfterTheReceipt(String kind) throws Exception {
    Map<String, String> cache = newCache(kind);
    cache.put("codes", "valid");
    List<Runnable> fills =
        List.of(
            () -> cache.put("row", SECRET),
            () -> cache.putIfAbsent("row", SECRET),
            () -> cache.putAll(Map.of("row", SECRET)),
            () -> cache.computeIfAbsent("row", key -> SECRET),
            () -> cache.computeIfPresent("codes", (key, old) -> SECRET),
            () -> cache.merge("codes", SECRET, String::concat),
            () -> cache.replace("codes", SECRET),
            () -> cache.replaceAll((key, old) -> SECRET),
            () -> Caffeine.newBuilder().buildAsync(key -> SECRET).get("row").join(),
            () ->
                CacheBuilder.newBuilder()
                    .build(CacheLoader.from(() -> SECRET))
                    .getUnchecked("row"));
    for (Runnable fill : fills) {
      assertThatThrownBy(() -> guard.run(ticket, permit -> fill.run()))
          .hasMessageContainingAll("GuardedCache", "cache:" + GateIT.class.getName());
      try (Permit.Scope unit = enterUnit(List.of(ticket))) {
        assertThatThrownBy(fill::run).hasMessageContaining("GuardedCache");
      }
    }
    guard.run(
        ticket,
        permit -> {
          assertThat(cache.get("codes")).isEqualTo("valid");
          try (Permit.Scope noPatientData = Gate.exempt()) {
            cache.put("units", "valid");
          }
        });
    revoke();
    assertThat(cache).isEqualTo(Map.of("codes", "valid", "units", "valid"));
  }

  private static Map<String, String> newCache(String kind) {
    return switch (kind) {
      case "Guava" -> CacheBuilder.newBuilder().<String, String>build().asMap();
      case "Caffeine" -> Caffeine.newBuilder().<String, String>build().asMap();
      default -> Caffeine.newBuilder().maximumSize(10).<String, String>build().asMap();
    };
  }

  @Test
  void declaredCacheIsFilledUnderATicketAndOutlivesItsRevoke() throws Exception {
    Map<String, String> cache = newCache("Caffeine");
    class Codes {
      void load() {
        cache.put("codes", "valid");
      }
    }
    Gate.declare("cache:" + Codes.class.getName());
    guard.run(ticket, permit -> new Codes().load());
    revoke();
    assertThat(cache).containsEntry("codes", "valid");
  }

  @Test
  void generatorThatEachJobFlushesOutlivesARevoke() throws Exception {
    Path path = directory.resolve("json");
    try (JsonGenerator json = new JsonFactory().createGenerator(Files.newOutputStream(path))) {
      guard.run(
          ticket,
          permit -> {
            json.writeString("early");
            json.flush();
          });
      revoke();
      guard.run(othersTicket, permit -> json.writeString("valid"));
    }
    assertThat(path).hasContent("\"early\" \"valid\"");
  }

  @Test
  void refusedHandlerWritesNothingEvenInAnotherEffectAndClosesNothing() throws Exception {
    Path path = directory.resolve("dead-letters");
    CompletableFuture<Void> upload = new CompletableFuture<>();
    try (Writer shared = Files.newBufferedWriter(path)) {
      Future<?> handled =
          guard.call(
              List.of(ticket),
              EffectOptions.DEFAULT,
              permit ->
                  upload.exceptionally(failure -> {
                    write(shared, SECRET);
                    return null;
                  }));
      revoke();
      guard.run(
          othersTicket,
          permit -> {
            upload.completeExceptionally(new IOException("timed out"));
            shared.write("other");
          });
      assertRevoked(handled);
    }
    assertThat(path).hasContent("other");
  }

  @Test
  void revokedUnitLeavesSharedOutputsOpenAndNothingInTheirBuffers() throws Exception {
    Path plain = directory.resolve("shared");
    Path packed = directory.resolve("shared.gz");
    try (Writer text = Files.newBufferedWriter(plain);
        var gzip =
            new PrintWriter(new GZIPOutputStream(Files.newOutputStream(packed)), false, UTF_8)) {
      try (Permit.Scope unit = enterUnit(List.of(ticket))) {
        text.write("early");
        gzip.print("early");
        revoke();
        assertThat(plain).hasContent("early");
        try (var soFar = new GZIPInputStream(Files.newInputStream(packed))) {
          assertThat(soFar.readNBytes(5)).asString(UTF_8).isEqualTo("early");
        }
        assertThatThrownBy(() -> text.write(SECRET)).satisfies(OnCluster::assertRevoked);
        gzip.print(SECRET);
      }
      guard.run(othersTicket, permit -> List.of(text, gzip).forEach(out -> write(out, " other")));
    }
    assertThat(plain).hasContent("early other");
    assertThat(new GZIPInputStream(Files.newInputStream(packed))).hasContent("early other");
  }

  @Test
  void closingAStreamSendsNothingThatWasRefused() throws Exception {
    Path objects = directory.resolve("objects");
    Path archive = directory.resolve("archive.zip");
    revoke();
    try (var out = new ObjectOutputStream(Files.newOutputStream(objects));
        var zip = new ZipOutputStream(Files.newOutputStream(archive))) {
      try (Permit.Scope unit = enterUnit(List.of(ticket))) {
        assertThatIOException().isThrownBy(() -> out.writeObject(SECRET));
        assertThatIOException().isThrownBy(() -> zip.putNextEntry(new ZipEntry(SECRET)));
        assertThatIOException().isThrownBy(() -> zip.setComment(SECRET));
      }
      guard.run(othersTicket, permit -> zip.putNextEntry(new ZipEntry("other")));
    }
    assertThat(objects).content(ISO_8859_1).doesNotContain(SECRET);
    assertThat(archive).content(ISO_8859_1).doesNotContain(SECRET);
    try (var zip = new ZipInputStream(Files.newInputStream(archive))) {
      assertThat(zip.getNextEntry().getName()).isEqualTo("other");
    }
  }

  @Test
  void revokedUnitNeitherCreatesAFileNorEmptiesOne() throws Exception {
    Path absent = directory.resolve("absent");
    Path present = fixture(directory.resolve("present"), "valid".getBytes(UTF_8));
    revoke();
    try (Permit.Scope unit = enterUnit(List.of(ticket))) {
      for (Path path : List.of(absent, present)) {
        assertThatIOException().isThrownBy(() -> Files.writeString(path, SECRET));
        assertThatIOException().isThrownBy(() -> Files.newBufferedWriter(path).close());
        assertThatIOException()
            .isThrownBy(() -> Files.copy(InputStream.nullInputStream(), path, REPLACE_EXISTING));
        assertThatIOException().isThrownBy(() -> new FileOutputStream(path.toFile()).close());
      }
    }
    assertThat(absent).doesNotExist();
    assertThat(present).hasContent("valid");
  }

  @Test
  void lapsedLeaseRefusesAUnitsWriteAndClosesNothing() throws Exception {
    Path path = directory.resolve("shared");
    try (Writer shared = Files.newBufferedWriter(path);
        Permit.Scope unit = enterUnit(List.of(ticket))) {
      host.cutOff();
      try {
        Wait.until("the lease's end", PATIENCE, () -> !guard.hasLease());
        assertThatIOException()
            .isThrownBy(() -> shared.write("refused"))
            .extracting(failure -> Refused.find(failure).reason())
            .isEqualTo(Refused.Reason.LEASE_EXPIRED);
      } finally {
        host.heal();
      }
      assertThat(guard.awaitLease(PATIENCE)).isTrue();
      shared.write("again");
    }
    assertThat(path).hasContent("again");
  }

  @Test
  void unitsSocketQueueAndChildAreGoneByTheReceipt() throws Exception {
    Path path = directory.resolve("ticks");
    try (Peer peer = new Peer();
        Socket socket = peer.connect()) {
      try (Permit.Scope unit = enterUnit(List.of(ticket))) {
        socket.getOutputStream().write(new byte[Peer.BYTES]);
        Ticker.orphan(path).start().waitFor();
      }
      Ticker.awaitTicking(path);
      revoke();
      peer.assertNothingMoreArrives();
      Ticker.assertStopped(path);
    }
  }

  @Test
  void unitMayHaveMoreTicketsThanCanBeShownOneByOne() throws Exception {
    List<Ticket> many =
        IntStream.range(0, 1_100)
            .parallel()
            .mapToObj(i -> cluster.grant("many" + i, "labs"))
            .toList();
    Path path = directory.resolve("report");
    try (Writer out = Files.newBufferedWriter(path);
        Permit.Scope all = enterUnit(many);
        Permit.Scope one = enterUnit(List.of(ticket))) {
      out.write("early");
      revoke();
      assertThatThrownBy(() -> out.write(SECRET)).satisfies(OnCluster::assertRevoked);
    }
    assertThat(path).hasContent("early");
  }

  @Test
  void unitInsideAnEffectAndPermitBegunInsideAUnitNeedAllTheirTickets() throws Exception {
    Path path = directory.resolve("shared");
    try (Writer out = Files.newBufferedWriter(path)) {
      try (Permit.Scope request = enterUnit(List.of());
          Permit begun = guard.begin(othersTicket, EffectOptions.DEFAULT)) {
        out.write("begun");
      }
      revoke();
      assertThatThrownBy(() ->
              guard.run(
                  othersTicket,
                  permit -> {
                    try (Permit.Scope unit = enterUnit(List.of(ticket))) {
                      out.write(SECRET);
                    }
                  }))
          .satisfies(OnCluster::assertRevoked);
    }
    assertThat(path).hasContent("begun");
  }

  @Test
  void exemptScopeEndsAtAUnitInsideItAndAtItsClose() throws Exception {
    Path path = directory.resolve("records.csv");
    try (Permit.Scope header = Gate.exempt()) {
      Files.writeString(path, "id,value");
      try (Permit.Scope unit = enterUnit(List.of())) {
        assertThatIOException().isThrownBy(() -> Files.writeString(path, SECRET));
      }
    }
    assertThatIOException().isThrownBy(() -> Files.writeString(path, SECRET));
    assertThat(path).hasContent("id,value");
  }

  @Test
  void eachDestinationIsReportedOnceWithALineThatLetsItPass() throws Exception {
    List<Gate.Report> reports = new CopyOnWriteArrayList<>();
    Gate.reportTo(reports::add);
    Path path = directory.resolve("state \"1\"");
    try (var server = new ServerSocket(FreePorts.one(), 50, InetAddress.getLoopbackAddress())) {
      List<Callable<?>> writes =
          List.of(
              () -> Files.writeString(path, "ok"),
              () -> new ProcessBuilder("true").start(),
              () -> exchange(server, true),
              () -> exchange(server, false));
      long before = Gate.refusals();
      for (Callable<?> write : writes) {
        assertThatIOException().isThrownBy(write::call);
        assertThatIOException().isThrownBy(write::call);
      }
      assertThat(Gate.refusals() - before).isEqualTo(2L * writes.size());
      int port = server.getLocalPort();
      assertThat(reports)
          .allMatch(Gate.Report::refused)
          .allSatisfy(report -> assertThat(report.stack()).hasStackTraceContaining("GateIT"))
          .map(Gate.Report::destination)
          .containsExactly(
              "file:" + path.getParent().toRealPath().resolve(path.getFileName()),
              "program:true",
              "address:localhost:" + port,
              "listener:" + port);
      for (int i = 0; i < writes.size(); i++) {
        assertThatIOException().isThrownBy(writes.get(i)::call);
        Gate.declare(reports.get(i).destination());
        assertThat(writes.get(i).call()).isNotNull();
      }
    }
  }

  private static int exchange(ServerSocket server, boolean fromClient) throws IOException {
    try (Socket client = new Socket("localhost", server.getLocalPort());
        Socket accepted = server.accept()) {
      (fromClient ? client : accepted).getOutputStream().write(1);
      return (fromClient ? accepted : client).getInputStream().read();
    }
  }

  @Test
  void declaredPathCoversItsTreeAndNothingBesideIt() throws Exception {
    Path state = Files.createDirectories(directory.resolve("state/inner"));
    Gate.declare("file:" + state.getParent(), "file:" + directory.resolve("cache-*.tmp"));
    Files.writeString(state.resolve("offsets"), "ok");
    Files.writeString(directory.resolve("cache-12.tmp"), "ok");
    Files.createSymbolicLink(state.resolve("up"), directory);
    for (Path other :
        List.of(
            Path.of("state2"), Path.of("ann.so"), Path.of("cache-12xtmp"), state.resolve("up/x"))) {
      assertThatIOException().isThrownBy(() -> Files.writeString(directory.resolve(other), SECRET));
    }
  }

  @Test
  void malformedDeclarationIsRefusedWithThoseBesideIt() {
    Path path = directory.resolve("state");
    for (String bad : List.of("", "/tmp", "file:", "code:", "address:host", "listener:70000")) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> Gate.declare("file:" + path, bad))
          .withMessageContaining("is no destination");
    }
    assertThatIOException().isThrownBy(() -> Files.writeString(path, SECRET));
  }

  @Test
  void pipeWithinTheProcessNeedsNoPermit() throws Exception {
    Pipe pipe = Pipe.open();
    try (var sink = pipe.sink();
        var source = pipe.source()) {
      assertThat(sink.write(ByteBuffer.allocate(3))).isEqualTo(3);
      assertThat(source.read(ByteBuffer.allocate(8))).isEqualTo(3);
    }
  }

  @Test
  void descendantThatLeavesItsSessionAndKeepsNothingIsGoneByTheReceipt() throws Exception {
    Path path = directory.resolve("ticks");
    String loop = "for i in $(seq 3000); do echo secret >>\"$0\"; sleep 0.01; done";
    var daemon =
        new ProcessBuilder(
            "bash",
            "-c",
            "env -i setsid -f bash -c \"$0\" \"$1\" 9<&- &>/dev/null",
            loop,
            "" + path);
    guard.<Exception>run(ticket, permit -> daemon.start().waitFor());
    Ticker.awaitTicking(path);
    revoke();
    Ticker.assertStopped(path);
  }

  @Test
  void nettyNeedsAPermitWhateverItsThreadsAreCalled() throws Exception {
    var loops =
        new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("fenceline-mine"), NioIoHandler.newFactory());
    try (Peer peer = new Peer()) {
      var client =
          new Bootstrap()
              .group(loops)
              .channel(NioSocketChannel.class)
              .handler(new LoggingHandler());
      var channel = client.connect(peer.address()).sync().channel();
      var write = channel.writeAndFlush(Unpooled.copiedBuffer("secret", UTF_8)).await();
      assertThat(write.isSuccess()).as("the write with no permit").isFalse();
    } finally {
      loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).await();
    }
  }

  @Test
  void clientWhoseRequestIsRefusedDoesNotWaitForAnAnswer() throws Exception {
    revoke();
    try (Peer peer = new Peer();
        Socket socket = peer.connect();
        Permit.Scope unit = enterUnit(List.of(ticket))) {
      socket.setSoTimeout(1_000);
      assertThatIOException().isThrownBy(() -> socket.getOutputStream().write(1));
      // OkHttp does this, in case the server has answered early.
      Throwable failure = catchThrowable(() -> socket.getInputStream().read());
      assertThat(failure instanceof SocketTimeoutException).as("the wait for an answer").isFalse();
      assertRevoked(failure);
    }
  }

  @Test
  void socketThatRefusedOneUnitsRequestStillGivesAnotherItsAnswer() throws Exception {
    revoke();
    try (Peer peer = new Peer();
        Socket socket = peer.connect()) {
      socket.setSoTimeout(10);
      try (Permit.Scope unit = enterUnit(List.of(ticket))) {
        assertThatIOException().isThrownBy(() -> socket.getOutputStream().write(1));
      }
      try (Permit.Scope unit = enterUnit(List.of(othersTicket))) {
        assertThat(catchThrowable(() -> socket.getInputStream().read()))
            .isInstanceOf(SocketTimeoutException.class);
        socket.getOutputStream().write(2);
      }
      assertThat(peer.in().read()).isEqualTo(2);
    }
  }
}
