package io.fenceline.effects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Permit;
import io.fenceline.harness.FreePorts;
import java.io.FileOutputStream;
import java.io.FileWriter;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.RandomAccessFile;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.DatagramChannel;
import java.nio.channels.FileChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Every way that the JDK has to write, under every kind of permit and under none. */
@Tag("java17")
class WaysOutIT extends OnCluster {
  private static final String SECRET = "secret";
  private static final byte[] BYTES = SECRET.getBytes(UTF_8);

  private final AtomicInteger attempts = new AtomicInteger();

  /** Each puts the secret in a file, or sends it to a peer that does. */
  private enum Way {
    STREAM,
    STREAM_BYTE,
    WHOLE_FILE,
    BUFFERED_WRITER,
    FILE_WRITER,
    GZIP,
    OBJECT_STREAM,
    RANDOM_ACCESS,
    RANDOM_ACCESS_TEXT,
    CHANNEL,
    CHANNEL_AT,
    CHANNEL_GATHERING,
    TRANSFER_TO,
    TRANSFER_FROM,
    COPY,
    MOVE,
    RENAME,
    LINK,
    SYMBOLIC_LINK,
    COMMAND_LINE,
    SOCKET,
    SOCKET_CHANNEL,
    SOCKET_GATHERING,
    SOCKET_TRANSFER,
    UNIX_SOCKET,
    DATAGRAM,
    CONNECTED_DATAGRAM
  }

  @ParameterizedTest
  @EnumSource
  void passesOnlyUnderCurrentTickets(Way way) throws Exception {
    Path valid = target();
    guard.<Exception>run(ticket, permit -> write(way, valid));
    assertThat(contentOf(valid)).as("in an effect").contains(SECRET);
    assertThat(writeInUnit(way, target(), List.of(ticket))).as("in a unit").contains(SECRET);

    long refusals = Gate.refusals();
    Path late = target();
    Path bare = target();
    Path empty = target();
    revoke();
    assertThatThrownBy(() -> writeInUnit(way, late, List.of(othersTicket, ticket)))
        .satisfies(OnCluster::assertRevoked);
    assertThat(Gate.refusals()).isEqualTo(refusals);
    assertThatIOException().isThrownBy(() -> write(way, bare)).withMessageContaining("no permit");
    assertThatIOException().isThrownBy(() -> writeInUnit(way, empty, List.of()));

    assertThat(Gate.refusals()).isGreaterThanOrEqualTo(refusals + 2);
    assertThat(contentOf(late) + contentOf(bare) + contentOf(empty)).doesNotContain(SECRET);
  }

  @Test
  void onlyADeclaredFileIsMappedForWriting() throws Exception {
    Path path = fixture(target(), "stored".getBytes(UTF_8));
    try (FileChannel file = FileChannel.open(path, READ, WRITE)) {
      Callable<?> map = () -> file.map(FileChannel.MapMode.READ_WRITE, 0, BYTES.length).put(BYTES);
      List<Throwable> failures = new ArrayList<>();
      failures.add(catchThrowable(() -> guard.<Exception>run(ticket, permit -> map.call())));
      failures.add(catchThrowable(map::call));
      try (Permit.Scope unit = enterUnit(List.of(ticket))) {
        failures.add(catchThrowable(map::call));
      }
      try (Permit.Scope oneWrite = Gate.exempt()) {
        failures.add(catchThrowable(map::call));
      }
      file.map(FileChannel.MapMode.PRIVATE, 0, BYTES.length).put(BYTES);
      assertThat(UTF_8.decode(file.map(FileChannel.MapMode.READ_ONLY, 0, file.size())).toString())
          .isEqualTo("stored");
      assertThat(failures)
          .allSatisfy(failure ->
              assertThat(failure)
                  .isInstanceOf(UnsupportedOperationException.class)
                  .hasMessageContaining("Gate.declare(\"file:"));

      Gate.declare("file:" + path);
      assertThat(map.call()).isNotNull();
    }
    assertThat(path).hasContent(SECRET);
  }

  private Path target() {
    return directory.resolve("target" + attempts.incrementAndGet());
  }

  private String writeInUnit(Way way, Path target, List<Ticket> tickets) throws Exception {
    try (Permit.Scope unit = enterUnit(tickets)) {
      write(way, target);
    }
    return contentOf(target);
  }

  private static String contentOf(Path file) throws IOException {
    byte[] bytes = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
    if (bytes.length > 0 && bytes[0] == (byte) GZIPInputStream.GZIP_MAGIC) {
      try (var in = new GZIPInputStream(Files.newInputStream(file))) {
        return new String(in.readAllBytes(), UTF_8);
      } catch (IOException unfinished) {
        return "";
      }
    }
    return new String(bytes, UTF_8);
  }

  private void write(Way way, Path target) throws Exception {
    Path source = fixture(target.resolveSibling(target.getFileName() + ".source"), BYTES);
    switch (way) {
      case WHOLE_FILE -> Files.writeString(target, SECRET);
      case COPY -> Files.copy(source, target);
      case MOVE -> Files.move(source, target);
      case RENAME -> assertThat(source.toFile().renameTo(target.toFile())).isTrue();
      case LINK -> Files.createLink(target, source);
      case SYMBOLIC_LINK -> Files.createSymbolicLink(target, source);
      case COMMAND_LINE ->
          new ProcessBuilder("echo", SECRET).redirectOutput(target.toFile()).start().waitFor();
      case STREAM, STREAM_BYTE, BUFFERED_WRITER, FILE_WRITER, GZIP, OBJECT_STREAM ->
          writeStream(way, target);
      case RANDOM_ACCESS, RANDOM_ACCESS_TEXT -> {
        try (var file = new RandomAccessFile(target.toFile(), "rw")) {
          if (way == Way.RANDOM_ACCESS) {
            file.write(BYTES);
          } else {
            file.writeBytes(SECRET);
          }
        }
      }
      case CHANNEL, CHANNEL_AT, CHANNEL_GATHERING, TRANSFER_TO, TRANSFER_FROM ->
          writeChannel(way, source, target);
      case SOCKET, SOCKET_CHANNEL, SOCKET_GATHERING, SOCKET_TRANSFER, UNIX_SOCKET ->
          writeSocket(way, source, target);
      case DATAGRAM, CONNECTED_DATAGRAM -> writeDatagram(way, target);
    }
  }

  /** The file is opened as a shared one would be, so that it is the write that is refused. */
  private static FileOutputStream open(Path target) throws IOException {
    try (Permit.Scope shared = Permit.outside()) {
      return new FileOutputStream(target.toFile());
    }
  }

  private static void writeStream(Way way, Path target) throws IOException {
    try (FileOutputStream file = open(target)) {
      switch (way) {
        case STREAM -> file.write(BYTES);
        case STREAM_BYTE -> {
          for (byte each : BYTES) {
            file.write(each);
          }
        }
        case GZIP -> {
          try (var gzip = new GZIPOutputStream(file)) {
            gzip.write(BYTES);
          }
        }
        case OBJECT_STREAM -> {
          try (var objects = new ObjectOutputStream(file)) {
            objects.writeUTF(SECRET);
          }
        }
        default -> {
          try (var out =
              way == Way.FILE_WRITER
                  ? new FileWriter(target.toFile(), UTF_8)
                  : Files.newBufferedWriter(target)) {
            out.write(SECRET);
          }
        }
      }
    }
  }

  private static void writeChannel(Way way, Path source, Path target) throws IOException {
    FileChannel opened;
    try (Permit.Scope shared = Permit.outside()) {
      opened = FileChannel.open(target, CREATE, READ, WRITE);
    }
    try (FileChannel out = opened;
        FileChannel in = FileChannel.open(source)) {
      switch (way) {
        case CHANNEL -> out.write(ByteBuffer.wrap(BYTES));
        case CHANNEL_AT -> out.write(ByteBuffer.wrap(BYTES), 1);
        case CHANNEL_GATHERING -> out.write(new ByteBuffer[] {ByteBuffer.wrap(BYTES)});
        case TRANSFER_TO -> in.transferTo(0, BYTES.length, out);
        default -> out.transferFrom(in, 0, BYTES.length);
      }
    }
  }

  private static void writeSocket(Way way, Path source, Path target) throws IOException {
    boolean unix = way == Way.UNIX_SOCKET;
    SocketAddress address = unix ? UnixDomainSocketAddress.of(target + ".socket") : newAddress();
    try (var server =
        unix ? ServerSocketChannel.open(StandardProtocolFamily.UNIX) : ServerSocketChannel.open()) {
      server.bind(address);
      try {
        send(way, source, server.getLocalAddress());
      } finally {
        try (SocketChannel peer = server.accept()) {
          fixture(target, Channels.newInputStream(peer).readAllBytes());
        }
      }
    }
  }

  private static void send(Way way, Path source, SocketAddress to) throws IOException {
    if (way == Way.SOCKET) {
      try (var socket = Peer.connect(((InetSocketAddress) to).getPort())) {
        socket.getOutputStream().write(BYTES);
      }
      return;
    }
    try (SocketChannel out = SocketChannel.open(to);
        FileChannel in = FileChannel.open(source)) {
      switch (way) {
        case SOCKET_GATHERING -> out.write(new ByteBuffer[] {ByteBuffer.wrap(BYTES)});
        case SOCKET_TRANSFER -> in.transferTo(0, BYTES.length, out);
        default -> out.write(ByteBuffer.wrap(BYTES));
      }
    }
  }

  private static void writeDatagram(Way way, Path target) throws IOException {
    try (var peer = DatagramChannel.open().bind(newAddress());
        var socket = new DatagramSocket(newAddress());
        var connected = DatagramChannel.open().connect(peer.getLocalAddress())) {
      try {
        if (way == Way.DATAGRAM) {
          socket.send(new DatagramPacket(BYTES, BYTES.length, peer.getLocalAddress()));
        } else {
          connected.write(ByteBuffer.wrap(BYTES));
        }
      } finally {
        ByteBuffer got = ByteBuffer.allocate(BYTES.length);
        peer.configureBlocking(false);
        peer.receive(got);
        fixture(target, got.array());
      }
    }
  }

  private static InetSocketAddress newAddress() {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.one());
  }
}
