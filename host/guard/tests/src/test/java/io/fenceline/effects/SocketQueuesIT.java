package io.fenceline.effects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.fenceline.base.Ticket;
import io.fenceline.client.Grant;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.guard.Permit;
import io.fenceline.guard.internal.shm.HostDirectory;
import io.fenceline.guard.sink.GuardedSocketStream;
import io.fenceline.guard.sink.SocketSink;
import io.fenceline.guard.sink.TcpSocket;
import io.fenceline.harness.Child;
import io.fenceline.harness.FreePorts;
import io.fenceline.harness.Wait;
import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Bytes that wait in a socket after their job has returned. */
@Tag("java17")
class SocketQueuesIT extends OnCluster {
  private static final byte[] RECORDS = new byte[Peer.BYTES];

  private static void assertWaits(Future<?> closing) throws InterruptedException {
    Thread.sleep(1_500);
    assertThat(closing).as("it waits for the peer").isNotDone();
  }

  @Test
  void closingASocketWaitsForItsPeer() throws Exception {
    try (Peer peer = new Peer()) {
      Socket socket = peer.connect();
      guard.run(ticket, permit -> socket.getOutputStream().write(RECORDS));
      Future<?> closing = Peer.startClosing(socket);
      assertWaits(closing);
      assertThat(peer.in().readAllBytes()).hasSize(Peer.BYTES);
      closing.get();
    }
  }

  @Test
  void closingGivesUpAtTheSocketsOwnTimeoutAndTheBytesStillArrive() throws Exception {
    try (Peer peer = new Peer()) {
      Socket socket = peer.connect();
      socket.setSoTimeout(100);
      guard.run(ticket, permit -> socket.getOutputStream().write(RECORDS));
      assertThatIOException().isThrownBy(socket::close).withMessageContaining("gave up");
      assertThat(peer.in().readAllBytes()).hasSize(Peer.BYTES);
    }
  }

  @Test
  void bytesThatAnOutageDropsFailTheCloseAndAreCounted() throws Exception {
    try (Peer first = new Peer();
        Peer second = new Peer()) {
      Socket closedBefore = first.connect();
      Socket closedAfter = second.connect();
      for (Socket socket : List.of(closedBefore, closedAfter)) {
        guard.run(ticket, permit -> socket.getOutputStream().write(RECORDS));
      }
      Future<?> closing = Peer.startClosing(closedBefore);
      inOutage(() -> assertThatThrownBy(closing::get).hasMessageContaining("dropped bytes"));
      assertThatIOException().isThrownBy(closedAfter::close).withMessageContaining("dropped bytes");
      assertThat(SocketSink.drops()).isGreaterThanOrEqualTo(2);
    }
  }

  @Test
  void closingTheGuardWaitsForThePeerAndAbortsTheRest() throws Exception {
    try (Peer peer = new Peer();
        Socket socket = peer.connect()) {
      Guard own = host.guard("closing");
      own.run(ticket, permit -> socket.getOutputStream().write(RECORDS));
      Permit open = own.begin(ticket, EffectOptions.DEFAULT.withAbort(() -> {}));
      Future<?> closing = inBackground(Executors.callable(own::close));
      Wait.until("the abort", PATIENCE, () -> open.abortedBy() != null);
      open.close();
      assertWaits(closing);
      assertThat(peer.in().readNBytes(Peer.BYTES)).hasSize(Peer.BYTES);
      closing.get();
    }
  }

  @Test
  void exitingWaitsForThePeer() throws Exception {
    try (Peer peer = new Peer();
        Child sender = startSender(peer)) {
      sender.awaitOutput("returned");
      assertWaits(sender.process().onExit());
      assertThat(peer.in().readAllBytes()).hasSize(Peer.BYTES);
      sender.finish();
    }
  }

  /** An exit with the linger still at 0 would end a whole stream with a reset. */
  @Test
  void waitThatSeesTheLastAcknowledgementLeavesTheSocketToEndInGoodOrder() throws Exception {
    try (Peer peer = new Peer();
        Socket socket = peer.connect();
        TcpSocket queue =
            TcpSocket.find(socket.getLocalSocketAddress(), socket.getRemoteSocketAddress());
        SocketSink sink = new SocketSink(queue.copy())) {
      Callable<Boolean> takeTheRest =
          () -> {
            peer.in().skipNBytes(Peer.BYTES / 2);
            Wait.until("the last acknowledgement", PATIENCE, () -> queue.unsentBytes() == 0);
            return true;
          };
      // The sink closes the first permit just after it has looked at the queue.
      Guard first =
          altered(
              Guard.class,
              guard,
              "begin",
              begun -> altered(Permit.class, (Permit) begun, "close", none -> takeTheRest.call()));
      try (Permit.Scope covered = Gate.exempt()) {
        try (Permit.Scope writing = sink.writing(first, List.of(ticket))) {
          socket.getOutputStream().write(RECORDS);
        }
        try (Permit.Scope writing = sink.writing(guard, List.of(othersTicket))) {
          socket.getOutputStream().write(RECORDS);
        }
      }
      // This keeps the sink's own thread from looking.
      synchronized (sink) {
        peer.in().skipNBytes(Peer.BYTES + Peer.BYTES / 2);
        sink.awaitSent(PATIENCE);
        assertThat(socket.getSoLinger()).isEqualTo(-1);
      }
    }
  }

  @Test
  void ticketsOfBytesThatHaveArrivedDoNotKeepTheGuardFull() throws Exception {
    var grants = IntStream.range(0, 8_500).mapToObj(i -> Grant.of("p" + i, "app", "many")).toList();
    List<Ticket> many =
        cluster.client().grantBatch(grants, true).get().tickets().stream()
            .map(Ticket::parse)
            .toList();
    try (Peer peer = new Peer();
        Socket socket = peer.connect();
        TcpSocket queue =
            TcpSocket.find(socket.getLocalSocketAddress(), socket.getRemoteSocketAddress());
        SocketSink sink = new SocketSink(queue.copy())) {
      try (Permit.Scope writing = sink.writing(guard, many);
          Permit.Scope covered = Gate.exempt()) {
        socket.getOutputStream().write(RECORDS);
      }
      // This keeps the sink's own thread from looking.
      synchronized (sink) {
        peer.in().skipNBytes(Peer.BYTES);
        Wait.until("the last acknowledgement", PATIENCE, () -> queue.unsentBytes() == 0);
        assertThatCode(() -> guard.begin(many, EffectOptions.DEFAULT).close())
            .doesNotThrowAnyException();
      }
    }
  }

  private interface Alteration {
    Object of(Object result) throws Exception;
  }

  /** The same object, except that the results of that method go through the alteration. */
  private static <T> T altered(Class<T> type, T real, String name, Alteration alteration) {
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          Object result = method.invoke(real, arguments);
          return method.getName().equals(name) ? alteration.of(result) : result;
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  @Test
  void streamWhoseConnectionIsResetWhileItClosesFails() throws Exception {
    Peer peer = new Peer();
    OutputStream out = new GuardedSocketStream(peer.connect());
    guard.run(ticket, permit -> out.write(RECORDS));
    Future<?> closing = Peer.startClosing(out);
    assertThat(peer.in().read()).isZero();
    peer.close();
    assertThatThrownBy(closing::get).hasMessageContaining("before its peer had all the bytes");
  }

  @Test
  void revokeOfAnEarlierWriterIsNotCalledALaterJobsOwn() throws Exception {
    for (boolean sink : List.of(false, true)) {
      grant();
      try (Peer peer = new Peer()) {
        Socket socket = peer.connect();
        OutputStream out = sink ? new GuardedSocketStream(socket) : socket.getOutputStream();
        guard.run(ticket, permit -> out.write(RECORDS));
        guard.run(othersTicket, permit -> out.write(1));
        revoke();
        assertRepeatable(catchThrowable(() -> guard.run(othersTicket, permit -> out.write(2))));
        var unused = catchThrowable(out::close);
      }
    }
  }

  @Test
  void writeToAClosedSocketLeavesTheNextOwnerOfItsNumberAlone() throws Exception {
    try (Peer anns = new Peer();
        Peer bobs = new Peer()) {
      Socket closed = anns.connect();
      OutputStream stale = closed.getOutputStream();
      closed.close();
      try (Socket socket = bobs.connect()) {
        guard.run(othersTicket, permit -> socket.getOutputStream().write(RECORDS));
        assertThatIOException().isThrownBy(() -> guard.run(ticket, permit -> stale.write(1)));
        assertThatIOException().isThrownBy(() -> stale.write(1));
        revoke();
        guard.run(othersTicket, permit -> socket.getOutputStream().write(1));
        assertThat(bobs.in().readNBytes(Peer.BYTES + 1)).hasSize(Peer.BYTES + 1);
      }
    }
  }

  @Test
  void bytesThatTheNextPermitFindsInABufferStayUnderTheirOwnTicket() throws Exception {
    try (Peer peer = new Peer();
        Socket socket = peer.connect()) {
      var out = new BufferedOutputStream(socket.getOutputStream(), 2 * Peer.BYTES);
      Permit first = guard.begin(ticket, EffectOptions.DEFAULT);
      out.write(RECORDS);
      try (Permit second = guard.begin(othersTicket, EffectOptions.DEFAULT)) {
        first.close();
      }
      revoke();
      peer.assertNothingMoreArrives();
    }
  }

  @Test
  void bytesThatAnotherThreadFlushesStayUnderTheirOwnTicket() throws Exception {
    for (boolean sink : List.of(false, true)) {
      grant();
      try (Peer peer = new Peer()) {
        Socket socket = peer.connect();
        OutputStream raw = sink ? new GuardedSocketStream(socket) : socket.getOutputStream();
        var out = new BufferedOutputStream(raw, 2 * Peer.BYTES);
        guard.<Exception>run(
            ticket,
            permit -> {
              out.write(RECORDS);
              inBackground(() ->
                      guard.call(
                          List.of(othersTicket),
                          EffectOptions.DEFAULT,
                          other -> {
                            out.write(1);
                            return true;
                          }))
                  .get();
            });
        revoke();
        peer.assertNothingMoreArrives();
        assertThatIOException().as("the other job's byte was dropped too").isThrownBy(out::close);
      }
    }
  }

  @Test
  void chunkedUploadKeepsNothingOfAJobThatHasEnded() throws Exception {
    try (Peer peer = new Peer()) {
      URI uri = URI.create("http://127.0.0.1:" + peer.address().getPort());
      var upload = (HttpURLConnection) uri.toURL().openConnection();
      upload.setDoOutput(true);
      upload.setChunkedStreamingMode(0);
      guard.run(ticket, permit -> upload.getOutputStream().write("ann".getBytes(UTF_8)));
      revoke();
      assertThat(peer.in().readNBytes(peer.in().available())).asString(UTF_8).contains("3\r\nann");
      upload.disconnect();
    }
  }

  @Test
  void handshakeOfAWebSocketAsksForTheUpgrade() throws Exception {
    try (Peer peer = new Peer()) {
      String address = "127.0.0.1:" + peer.address().getPort();
      Gate.declare("address:" + address);
      var builder = HttpClient.newHttpClient().newWebSocketBuilder();
      Future<?> opening =
          guard.call(
              List.of(ticket),
              EffectOptions.DEFAULT,
              permit ->
                  builder.buildAsync(URI.create("ws://" + address), new WebSocket.Listener() {}));
      var request = new BufferedReader(new InputStreamReader(peer.in(), UTF_8));
      assertThat(request.lines().takeWhile(line -> !line.isEmpty())).contains("Upgrade: websocket");
      opening.cancel(true);
    }
  }

  @Test
  void lateFlushOfARevokedJobLeavesASharedConnectionToTheOthers() throws Exception {
    try (Peer earlier = new Peer();
        Socket socket = earlier.connect()) {
      guard.run(othersTicket, permit -> socket.getOutputStream().write(1));
    }
    // The host's watchdog now runs, but this view of its directory lacks it until the flush waits.
    Path alias = Files.createDirectory(directory.resolve("host"));
    Path watchdog = new HostDirectory(host.directory()).watchdog();
    try (var files = Files.newDirectoryStream(host.directory(), file -> !file.equals(watchdog))) {
      for (Path file : files) {
        link(alias, file);
      }
    }
    Thread flusher = Thread.currentThread();
    Callable<Path> late =
        () -> {
          Wait.until("the flush", PATIENCE, () -> flusher.getState() == Thread.State.TIMED_WAITING);
          return link(alias, watchdog);
        };
    try (Peer peer = new Peer();
        Guard own = Guard.open(GuardOptions.of(alias, "new", "test", "tests"))) {
      own.awaitLease(PATIENCE);
      OutputStream shared = Channels.newOutputStream(SocketChannel.open(peer.address()));
      var out = new BufferedOutputStream(new GZIPOutputStream(shared, true));
      Future<byte[]> read = inBackground(() -> new GZIPInputStream(peer.in()).readAllBytes());
      Guard.Effect<IOException> job =
          permit -> {
            out.write('a');
            Future<?> unused = inBackground(this::revoke);
            OutputStream probe = new BufferedOutputStream(OutputStream.nullOutputStream());
            while (catchThrowable(() -> probe.write(0)) == null) {
              Thread.onSpinWait();
            }
            unused = inBackground(late);
            out.flush();
          };
      assertRevoked(catchThrowable(() -> own.run(ticket, job)));
      own.run(othersTicket, permit -> out.write('b'));
      own.run(othersTicket, permit -> out.close());
      assertThat(read.get()).asString(UTF_8).isEqualTo("ab");
    }
  }

  private static Path link(Path place, Path file) throws IOException {
    try (Permit.Scope noPatientData = Gate.exempt()) {
      return Files.createSymbolicLink(place.resolve(file.getFileName()), file);
    }
  }

  @Test
  void childThatWouldExitWithBytesInASocketCannotConnect() throws Exception {
    try (var server = ServerSocketChannel.open();
        var datagrams = new DatagramSocket(FreePorts.one(), InetAddress.getLoopbackAddress())) {
      server
          .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.one()))
          .configureBlocking(false);
      String send =
          "echo lookup >/dev/udp/127.0.0.1/$1; bash -c \"echo secret >/dev/tcp/127.0.0.1/$0\"";
      var builder =
          new ProcessBuilder(
              "env",
              "LC_ALL=C",
              "bash",
              "-c",
              send,
              "" + server.socket().getLocalPort(),
              "" + datagrams.getLocalPort());
      Process child = guard.call(List.of(ticket), EffectOptions.DEFAULT, permit -> builder.start());

      assertThat(child.waitFor()).isOne();
      assertThat(child.getErrorStream()).asString(UTF_8).contains("Permission denied");
      assertThat(server.accept()).as("a connection").isNull();
      DatagramPacket lookup = new DatagramPacket(new byte[100], 100);
      datagrams.receive(lookup);
      assertThat(lookup.getLength()).isEqualTo("lookup\n".length());
    }
  }

  @Test
  void childGetsItsArgumentsAndEnvironmentWhateverTheyMeanToPerl() throws Exception {
    var builder =
        new ProcessBuilder("sh", "-c", "echo \"$0|$1|$LANG|$PERL5OPT|$PERL_BADLANG\"", "-e $x", "");
    builder.environment().remove("LC_ALL");
    builder.environment().putAll(Map.of("LANG", "xx_YY", "PERL5OPT", "-MMissing"));
    builder.redirectErrorStream(true);
    Process child = guard.call(List.of(ticket), EffectOptions.DEFAULT, permit -> builder.start());
    assertThat(child.getInputStream()).hasContent("-e $x||xx_YY|-MMissing|\n");
  }

  @Test
  void socketOfAChildIsResetWhenTheChildIsKilled() throws Exception {
    Path sent = directory.resolve("sent");
    try (Peer peer = new Peer()) {
      Gate.declare("program:bash");
      guard.run(ticket, permit -> peer.sender(sent, "sleep 30").start());
      Wait.until("the bytes", PATIENCE, () -> Files.exists(sent));
      revoke();
      peer.assertNothingMoreArrives();
    }
  }

  @Test
  void searchForDescendantsThatOutlastsTheAbortEndsThemAndNotTheComponent() throws Exception {
    Path sent = directory.resolve("sent");
    Path ticks = directory.resolve("ticks");
    String ticking = "while :; do echo secret >>%s; sleep 0.01; done".formatted(ticks);
    try (Peer peer = new Peer()) {
      List<Object> arguments = new ArrayList<>(List.of(host.directory(), ticket));
      arguments.addAll(peer.sender(sent, "setsid sh -c '" + ticking + "' & wait").command());
      try (Child component =
          Child.java(directory.resolve("log"), SlowToSearch.class.getName(), arguments.toArray())) {
        Ticker.awaitTicking(ticks);
        revoke();
        Ticker.assertStopped(ticks);
        component.process().getOutputStream().close();
        assertThat(component.process().waitFor()).as("the component's status").isZero();
        peer.assertNothingMoreArrives();
      }
    }
  }

  @Test
  void exitingWaitsForTheJobsThatAShutdownHookLetsFinish() throws Exception {
    try (Peer peer = new Peer();
        Child sender =
            Child.java(
                directory.resolve("log"),
                LateSender.class.getName(),
                host.directory(),
                ticket,
                peer.address().getPort())) {
      sender.awaitOutput("returned");
      assertWaits(sender.process().onExit());
      assertThat(peer.in().readAllBytes()).hasSize(1 + Peer.BYTES);
      sender.finish();
    }
  }

  @Test
  void interruptThatClosesAChannelDoesNotWaitForThePeer() throws Exception {
    try (Peer peer = new Peer()) {
      SocketChannel shared = SocketChannel.open(peer.address());
      shared.socket().setSendBufferSize(4 * Peer.BYTES);
      guard.run(othersTicket, permit -> shared.write(ByteBuffer.wrap(RECORDS)));
      Future<?> reading = inBackground(() -> shared.read(ByteBuffer.allocate(1)));
      Thread.sleep(300);
      Future<Boolean> cancelling = inBackground(() -> reading.cancel(true));
      assertThat(cancelling.get(10, TimeUnit.SECONDS)).isTrue();
      assertThat(peer.in().readAllBytes()).hasSize(Peer.BYTES);
    }
  }

  @Test
  void closingTheGuardDuringAJobKeepsTheBytesOfThoseThatReturned() throws Exception {
    try (Peer peer = new Peer();
        Socket socket = peer.connect()) {
      Guard own = host.guard("closing");
      OutputStream out = new BufferedOutputStream(socket.getOutputStream());
      own.run(othersTicket, permit -> out.write(RECORDS));
      Future<?> closing;
      try (Permit open = own.begin(ticket, EffectOptions.DEFAULT)) {
        out.write(1);
        closing = inBackground(Executors.callable(own::close));
        while (open.abortedBy() == null) {
          Thread.onSpinWait();
        }
      }
      assertWaits(closing);
      assertThat(peer.in().readNBytes(Peer.BYTES + 1)).hasSize(Peer.BYTES + 1);
      closing.get();
    }
  }

  @Test
  void bufferedStreamWhoseConnectionIsResetWhileItClosesFails() throws Exception {
    Peer peer = new Peer();
    OutputStream out = new BufferedOutputStream(new GuardedSocketStream(peer.connect()));
    guard.run(ticket, permit -> out.write(RECORDS));
    Future<?> closing = Peer.startClosing(out);
    assertThat(peer.in().read()).isZero();
    peer.close();
    assertThatThrownBy(closing::get).hasMessageContaining("before its peer had all the bytes");
  }

  @Test
  void tlsSocketThatGivesUpWaitingSaysSoAsItCloses() throws Exception {
    try (Peer peer = new Peer()) {
      Socket socket = peer.connect();
      socket.setSoTimeout(100);
      guard.run(ticket, permit -> socket.getOutputStream().write(RECORDS));
      Socket tls = SSLContext.getDefault().getSocketFactory().createSocket(socket, "peer", 1, true);
      try (Permit.Scope handshake = Gate.exempt()) {
        assertThatIOException().isThrownBy(tls::close).withMessageContaining("gave up");
      }
    }
  }

  /** Runs its last job in a shutdown hook. */
  static final class LateSender {
    private LateSender() {}

    public static void main(String[] args) throws Exception {
      Guard own = Guard.open(GuardOptions.of(Path.of(args[0]), "sender", "test", "tests"));
      own.awaitLease(PATIENCE);
      Ticket ticket = Ticket.parse(args[1]);
      OutputStream out = Peer.connect(Integer.parseInt(args[2])).getOutputStream();
      own.run(ticket, permit -> out.write(1));
      Callable<Boolean> last =
          () -> {
            Thread.sleep(500);
            own.run(ticket, permit -> out.write(new byte[Peer.BYTES]));
            System.out.println("returned");
            return true;
          };
      Runtime.getRuntime().addShutdownHook(new Thread(new FutureTask<>(last)));
    }
  }

  private Child startSender(Peer peer) throws IOException {
    return Child.java(
        directory.resolve("log"),
        Sender.class.getName(),
        host.directory(),
        ticket,
        peer.address().getPort());
  }

  /** Leaves bytes in a socket, and exits. */
  static final class Sender {
    private Sender() {}

    public static void main(String[] args) throws Exception {
      Guard own = Guard.open(GuardOptions.of(Path.of(args[0]), "sender", "test", "tests"));
      own.awaitLease(PATIENCE);
      Socket socket = Peer.connect(Integer.parseInt(args[2]));
      own.run(
          Ticket.parse(args[1]), permit -> socket.getOutputStream().write(new byte[Peer.BYTES]));
      System.out.println("returned");
    }
  }
}
