package io.fenceline.effects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Permit;
import io.fenceline.guard.UnitOfWork;
import io.fenceline.harness.FreePorts;
import io.fenceline.harness.Wait;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.SubmissionPublisher;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import javax.crypto.Cipher;
import javax.crypto.CipherOutputStream;
import javax.crypto.KeyGenerator;
import javax.crypto.SecretKey;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Outputs that no flush empties: each is held until it sends, or is refused. */
@Tag("java17")
class DeferredOutputIT extends OnCluster {
  private static final byte[] RECORD = new byte[12];

  @Test
  void zipFileIsWrittenOnlyWhileItsTicketsAreCurrent() throws Exception {
    FileSystem valid = zip("valid.zip");
    FileSystem whole = zip("whole.zip");
    FileSystem entry = zip("entry.zip");
    OutputStream opened;
    try (Permit.Scope onlyAName = Gate.exempt()) {
      opened = Files.newOutputStream(entry.getPath("r"));
    }
    guard.run(othersTicket, permit -> Files.write(valid.getPath("r"), RECORD));
    guard.run(ticket, permit -> Files.write(whole.getPath("r"), RECORD));
    guard.run(ticket, permit -> opened.write(RECORD));
    opened.close();

    revoke();

    valid.close();
    assertThatThrownBy(whole::close).satisfies(OnCluster::assertRevoked);
    assertThatThrownBy(entry::close).satisfies(OnCluster::assertRevoked);
    assertThat(whole.isOpen()).as("left for its finalizer to write").isFalse();
    assertThat(entries("valid.zip")).isOne();
    assertThat(entries("whole.zip") + entries("entry.zip")).isZero();
  }

  @Test
  void zipFileTakesAUnitsEntriesOnlyWhileItsTicketsAreCurrent() throws Exception {
    FileSystem shared = zip("shared.zip");
    FileSystem stale = zip("stale.zip");
    try (Permit.Scope unit = enterUnit(List.of(ticket))) {
      Files.write(stale.getPath("early"), RECORD);
      revoke();
      assertThatThrownBy(() -> Files.write(shared.getPath("late"), RECORD))
          .satisfies(OnCluster::assertRevoked);
    }
    assertThatThrownBy(() -> Files.write(shared.getPath("bare"), RECORD))
        .hasMessageContaining("no permit");
    try (Permit.Scope unit = enterUnit(List.of(othersTicket))) {
      Files.write(shared.getPath("valid"), RECORD);
    }

    shared.close();
    assertThatThrownBy(stale::close).satisfies(OnCluster::assertRevoked);
    assertThat(entries("shared.zip")).isOne();
    assertThat(entries("stale.zip")).isZero();
  }

  private FileSystem zip(String name) throws IOException {
    return FileSystems.newFileSystem(directory.resolve(name), Map.of("create", "true"));
  }

  private int entries(String name) throws IOException {
    try (ZipFile file = new ZipFile(directory.resolve(name).toFile())) {
      return file.size();
    }
  }

  @Test
  void lastBlockOfACipherLeavesNeitherWithALaterWriteNorAtTheClose() throws Exception {
    Path path = directory.resolve("secret");
    OutputStream out = encrypted(path);
    guard.run(ticket, permit -> out.write(RECORD));

    revoke();

    assertThatThrownBy(() -> guard.run(othersTicket, permit -> out.write(RECORD)))
        .satisfies(OnCluster::assertRepeatable);
    assertThatThrownBy(out::close).satisfies(OnCluster::assertRevoked);
    assertThat(path).isEmptyFile();
  }

  @Test
  void cipherForgetsAnEffectWhoseBytesHaveLeft() throws Exception {
    Path path = directory.resolve("secret");
    try (OutputStream out = encrypted(path)) {
      guard.run(ticket, permit -> out.write(RECORD));
      for (int i = 0; i < 32; i++) {
        guard.run(cluster.grant("cipher" + i, "labs"), permit -> out.write(RECORD));
      }
      revoke();
    }
    assertThat(path).hasSize(400);
  }

  private static OutputStream encrypted(Path path) throws Exception {
    Cipher cipher = Cipher.getInstance("AES/CBC/PKCS5Padding");
    cipher.init(Cipher.ENCRYPT_MODE, KeyGenerator.getInstance("AES").generateKey());
    return new CipherOutputStream(Files.newOutputStream(path), cipher);
  }

  @Test
  void bodyOfAUrlConnectionIsSentOnlyWhileItsTicketsAreCurrent() throws Exception {
    AtomicInteger received = new AtomicInteger();
    var server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.one()), 0);
    server.createContext(
        "/",
        exchange -> {
          received.addAndGet(exchange.getRequestBody().readAllBytes().length);
          exchange.sendResponseHeaders(204, -1);
        });
    Gate.declare("listener:" + server.getAddress().getPort());
    server.start();
    try {
      HttpURLConnection valid = post(server);
      HttpURLConnection stale = post(server);
      guard.run(othersTicket, permit -> valid.getOutputStream().write(RECORD));
      guard.run(ticket, permit -> stale.getOutputStream().write(RECORD));

      revoke();

      assertThatThrownBy(stale::getResponseCode).satisfies(OnCluster::assertRevoked);
      assertThat(valid.getResponseCode()).isEqualTo(204);
      assertThat(received).hasValue(RECORD.length);
    } finally {
      server.stop(0);
    }
  }

  @Test
  void chunkOfTheJdksServerLeavesBeforeItsEffectEnds() throws Exception {
    var handed = new CompletableFuture<HttpExchange>();
    var server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.one()), 0);
    server.createContext("/", handed::complete);
    server.start();
    try (var reader = new Socket(InetAddress.getLoopbackAddress(), server.getAddress().getPort())) {
      try (Permit.Scope own = Gate.exempt()) {
        reader.getOutputStream().write("GET / HTTP/1.1\r\nHost: x\r\n\r\n".getBytes(UTF_8));
      }
      HttpExchange exchange = handed.get();
      guard.run(
          ticket,
          permit -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write("a record".getBytes(UTF_8));
          });
      revoke();
      var sent = reader.getInputStream();
      assertThat(sent.readNBytes(sent.available())).asString(UTF_8).contains("a record");
    } finally {
      server.stop(0);
    }
  }

  @Test
  void commentsOfAZipStreamAreWrittenOnlyWhileTheirTicketsAreCurrent() throws Exception {
    ZipOutputStream stale = commented("stale.zip");
    ZipOutputStream cutOff = commented("cut-off.zip");
    commented("valid.zip").close();

    revoke();

    stale.close();
    inOutage(() -> assertThatThrownBy(cutOff::finish).hasMessageContaining("lacks a comment"));
    cutOff.close();
    assertThat(comments("valid.zip")).containsExactly("of the file", "of 0", "of 1");
    assertThat(comments("stale.zip")).containsExactly(null, null, "of 1");
    assertThat(comments("cut-off.zip")).containsExactly(null, null, null);
  }

  @Test
  void zipStreamWithACommentGetsItsDirectoryAfterItsGuardHasClosed() throws Exception {
    var zip = new ZipOutputStream(Files.newOutputStream(directory.resolve("late.zip")));
    var entry = new ZipEntry("r");
    entry.setComment("a comment");
    try (var closing = host.guard("closing")) {
      closing.run(ticket, permit -> zip.putNextEntry(entry));
    }
    assertThatThrownBy(zip::finish).hasMessageContaining("lacks a comment");
    zip.close();
    assertThat(entries("late.zip")).isOne();
  }

  private ZipOutputStream commented(String name) throws Exception {
    var zip =
        new ZipOutputStream(
            new BufferedOutputStream(Files.newOutputStream(directory.resolve(name))));
    guard.run(ticket, permit -> zip.setComment("of the file"));
    for (int i = 0; i < 2; i++) {
      var entry = new ZipEntry("" + i);
      guard.run(
          i == 0 ? ticket : othersTicket,
          permit -> {
            zip.putNextEntry(entry);
            entry.setComment("of " + entry.getName());
            zip.write(RECORD);
            zip.closeEntry();
          });
    }
    return zip;
  }

  private List<String> comments(String name) throws IOException {
    try (ZipFile file = new ZipFile(directory.resolve(name).toFile())) {
      return Stream.concat(Stream.of(file.getComment()), file.stream().map(ZipEntry::getComment))
          .toList();
    }
  }

  private static HttpURLConnection post(HttpServer server) throws IOException {
    URI uri = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    var connection = (HttpURLConnection) uri.toURL().openConnection();
    connection.setDoOutput(true);
    return connection;
  }

  @Test
  void publisherIsRefused() {
    try (var publisher = new SubmissionPublisher<String>()) {
      assertThatThrownBy(() -> guard.run(ticket, permit -> publisher.submit("a record")))
          .isInstanceOf(UnsupportedOperationException.class);
      assertThat(publisher.submit("unguarded")).isZero();
    }
  }

  @Test
  void onlyAChildThatTheEffectStartedTakesItsInput() throws Exception {
    Path path = directory.resolve("copy");
    ProcessBuilder copy = new ProcessBuilder("cat").redirectOutput(path.toFile());
    Gate.declare("program:cat");
    Process earlier = copy.start();
    assertThatThrownBy(() -> guard.run(ticket, permit -> earlier.getOutputStream().write(RECORD)))
        .isInstanceOf(UnsupportedOperationException.class);
    earlier.waitFor();
    assertThat(path).isEmptyFile();

    guard.run(
        ticket,
        permit -> {
          Process own = copy.start();
          own.getOutputStream().write(RECORD);
          own.getOutputStream().close();
          own.waitFor();
        });
    assertThat(path).hasSize(RECORD.length);
  }

  @Test
  void childThatLeavesItsSessionIsGoneByTheReceipt() throws Exception {
    Path pid = directory.resolve("pid");
    String daemon = "setsid sh -c 'echo $$ >%s; exec sleep 30' >/dev/null 2>&1 &".formatted(pid);
    guard.run(ticket, permit -> new ProcessBuilder("sh", "-c", daemon).start().waitFor());
    Wait.until("its start", PATIENCE, () -> pid.toFile().length() > 0);
    Path descriptor = Path.of("/proc", Files.readString(pid).strip(), "fd", "1");
    assertThat(descriptor).exists();

    revoke();

    assertThat(descriptor).doesNotExist();
  }

  @Test
  void streamCipherKeepsNothingForARevokeToStop() throws Exception {
    Path path = directory.resolve("secret");
    Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
    cipher.init(Cipher.ENCRYPT_MODE, KeyGenerator.getInstance("AES").generateKey());
    try (OutputStream out = new CipherOutputStream(Files.newOutputStream(path), cipher)) {
      guard.run(ticket, permit -> out.write(RECORD));
      revoke();
      guard.run(othersTicket, permit -> out.write(RECORD));
    }
    assertThat(path).hasSize(2L * RECORD.length);
  }

  @Test
  void cipherThatKeepsEverythingNeedsEveryWritersTicket() throws Exception {
    Path path = directory.resolve("plain");
    SecretKey key = KeyGenerator.getInstance("AES").generateKey();
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(Cipher.ENCRYPT_MODE, key);
    byte[] sealed = cipher.doFinal(new byte[100]);
    cipher.init(Cipher.DECRYPT_MODE, key, cipher.getParameters());
    OutputStream out = new CipherOutputStream(Files.newOutputStream(path), cipher);
    guard.run(ticket, permit -> out.write(sealed, 0, 76));
    for (int i = 76; i < sealed.length; i++) {
      byte next = sealed[i];
      guard.run(cluster.grant("sealed" + i, "labs"), permit -> out.write(next));
    }

    revoke();

    assertThatThrownBy(out::close).satisfies(OnCluster::assertRevoked);
    assertThat(path).isEmptyFile();
  }

  @Test
  void channelOfAZipEntryIsHeldLikeItsStream() throws Exception {
    FileSystem bytes = zip("bytes.zip");
    FileSystem file = zip("file.zip");
    List<WritableByteChannel> channels =
        guard.call(
            List.of(ticket),
            EffectOptions.DEFAULT,
            permit ->
                List.of(
                    Files.newByteChannel(bytes.getPath("r"), CREATE, WRITE),
                    FileChannel.open(file.getPath("r"), CREATE, WRITE)));
    for (WritableByteChannel channel : channels) {
      guard.run(ticket, permit -> channel.write(ByteBuffer.wrap(RECORD)));
      guard.run(ticket, permit -> channel.close());
    }

    revoke();

    assertThatThrownBy(bytes::close).satisfies(OnCluster::assertRevoked);
    assertThatThrownBy(file::close).satisfies(OnCluster::assertRevoked);
    assertThat(entries("bytes.zip") + entries("file.zip")).isZero();
  }

  @Test
  void zipFileSystemRefusesASecondSetOfTicketsAndSoLosesNothingToItsRevoke() throws Exception {
    FileSystem zip = zip("shared.zip");
    Path bob = zip.getPath("bob");
    Path ann = zip.getPath("ann");
    List<WritableByteChannel> open = new ArrayList<>();
    guard.run(
        othersTicket,
        permit -> {
          Files.writeString(bob, "valid");
          open.add(Files.newByteChannel(zip.getPath("bytes"), CREATE, WRITE));
          open.add(FileChannel.open(zip.getPath("file"), CREATE, WRITE));
          open.add(Channels.newChannel(Files.newOutputStream(zip.getPath("stream"))));
          open.add(
              Channels.newChannel(
                  new BufferedOutputStream(Files.newOutputStream(zip.getPath("buffer")))));
        });
    List<Callable<?>> changes =
        new ArrayList<>(
            List.of(
                () -> Files.writeString(ann, "secret"),
                () -> Files.writeString(bob, "secret"),
                () -> Files.writeString(bob, "secret", APPEND),
                () -> Files.newByteChannel(bob, WRITE),
                () -> FileChannel.open(bob, WRITE),
                () -> Files.createDirectory(ann),
                () -> Files.copy(bob, ann),
                () -> Files.move(bob, ann),
                () -> Files.deleteIfExists(bob)));
    open.forEach(entry -> changes.add(() -> entry.write(UTF_8.encode("secret"))));
    for (Callable<?> change : changes) {
      assertThatThrownBy(() -> guard.<Exception>run(ticket, permit -> change.call()))
          .isInstanceOf(UnsupportedOperationException.class)
          .hasMessageContaining("ZipOutputStream");
      try (Permit.Scope unit = enterUnit(List.of(othersTicket, ticket))) {
        assertThatThrownBy(change::call).isInstanceOf(UnsupportedOperationException.class);
      }
    }
    assertThatThrownBy(() -> guard.run(ticket, permit -> open.get(0).close()))
        .isInstanceOf(UnsupportedOperationException.class);

    revoke();

    for (WritableByteChannel entry : open) {
      guard.run(othersTicket, permit -> entry.write(UTF_8.encode("1")));
      guard.run(othersTicket, permit -> entry.close());
    }
    zip.close();
    assertThat(contents("shared.zip"))
        .isEqualTo(Map.of("bob", "valid", "bytes", "1", "file", "1", "stream", "1", "buffer", "1"));
  }

  @Test
  void zipOfOneRequestNeedsAllTheTicketsThatTheRequestGathers() throws Exception {
    FileSystem valid = zip("valid.zip");
    FileSystem stale = zip("stale.zip");
    UnitOfWork request = new UnitOfWork(guard);
    try (Permit.Scope current = request.makeCurrent()) {
      for (Ticket row : List.of(othersTicket, ticket)) {
        request.add(List.of(row));
        Files.write(valid.getPath(row.toString()), RECORD);
        Files.write(stale.getPath(row.toString()), RECORD);
      }
    }
    inOutage(() -> assertThatThrownBy(valid::close));
    assertThat(valid.isOpen()).as("can be closed once there is a lease").isTrue();
    valid.close();

    revoke();

    assertThatThrownBy(stale::close).satisfies(OnCluster::assertRevoked);
    assertThat(entries("valid.zip")).isEqualTo(2);
    assertThat(entries("stale.zip")).isZero();
  }

  @Test
  void zipKeepsTheStoredEntriesThatARevokedJobChangedOrMoved() throws Exception {
    try (FileSystem earlier = zip("shared.zip")) {
      guard.run(
          othersTicket,
          permit -> {
            for (String name : List.of("appended", "moved", "deleted")) {
              Files.writeString(earlier.getPath(name), "stored");
            }
          });
    }
    FileSystem zip = zip("shared.zip");
    guard.run(
        ticket,
        permit -> {
          Files.writeString(zip.getPath("appended"), "secret", APPEND);
          Files.move(zip.getPath("moved"), zip.getPath("ann"));
          Files.delete(zip.getPath("deleted"));
        });

    revoke();

    assertThatThrownBy(() -> guard.run(othersTicket, permit -> zip.close()))
        .satisfies(OnCluster::assertRepeatable);
    assertThat(contents("shared.zip"))
        .isEqualTo(Map.of("appended", "stored", "moved", "stored", "deleted", "stored"));
  }

  @Test
  void revokeDuringASlowCloseLeavesTheZipFileAsItWas() throws Exception {
    SlowZip slow = new SlowZip(ticket);
    Throwable failure = slow.revokeDuring(slow.zip::close);
    assertThat(contents("shared.zip")).isEqualTo(SlowZip.STORED);
    assertThat(failure)
        .hasMessageContaining("none of the new changes")
        .satisfies(OnCluster::assertRevoked);
    assertThat(directory.toFile().list()).containsExactly("shared.zip");
  }

  @Test
  void zipsCloseTellsOfARevokeEvenIfASecondThreadFinishesIt() throws Exception {
    SlowZip slow = new SlowZip(ticket);
    Callable<Throwable> second =
        () -> {
          Wait.until("the revoke", PATIENCE, () -> guard.isKnownRevoked(ticket));
          return catchThrowable(slow.zip::close);
        };
    Future<Throwable> other = inBackground(second);
    assertThat(slow.revokeDuring(slow.zip::close)).hasMessageContaining("none of the new changes");
    var unused = other.get();
    assertThat(contents("shared.zip")).isEqualTo(SlowZip.STORED);
  }

  @Test
  void zipWhoseCloseWasStoppedWithItsOwnEffectCanBeClosedAgain() throws Exception {
    SlowZip slow = new SlowZip(othersTicket);
    List<Ticket> both = List.of(ticket, othersTicket);
    assertRevoked(
        slow.revokeDuring(
            () -> guard.run(both, EffectOptions.DEFAULT, permit -> slow.zip.close())));
    assertThat(slow.zip.isOpen()).isTrue();
    slow.zip.close();
    assertThat(contents("shared.zip")).isEqualTo(SlowZip.VALID);
  }

  /**
   * A zip file system with every kind of entry before and after a slow one. That waits in a
   * temporary file, and a pipe in its place holds the close up, as a slow disk would.
   */
  private final class SlowZip {
    static final Map<String, String> VALID =
        Map.of("kept", "old", "copy", "old", "bytes", "1", "file", "2", "last", "3", "slow", "");
    static final Map<String, String> STORED = Map.of("kept", "old");

    final FileSystem zip;
    private final Path pipe;

    SlowZip(Ticket writer) throws Exception {
      try (FileSystem earlier = zip("shared.zip")) {
        guard.run(othersTicket, permit -> Files.writeString(earlier.getPath("kept"), "old"));
      }
      zip = zip("shared.zip");
      guard.run(
          writer,
          permit -> {
            Files.copy(zip.getPath("kept"), zip.getPath("copy"));
            Files.writeString(zip.getPath("bytes"), "1");
            writeByFile("file", "2");
          });
      List<Path> others = temporaries();
      guard.run(writer, permit -> writeByFile("slow", ""));
      guard.run(writer, permit -> Files.writeString(zip.getPath("last"), "3"));
      pipe = temporaries().stream().filter(file -> !others.contains(file)).findAny().orElseThrow();
      Files.delete(pipe);
      try (Permit.Scope own = Permit.outside()) {
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
      }
    }

    private void writeByFile(String name, String text) throws IOException {
      try (FileChannel entry = FileChannel.open(zip.getPath(name), CREATE, WRITE)) {
        entry.write(UTF_8.encode(text));
      }
    }

    private List<Path> temporaries() throws IOException {
      try (Stream<Path> files = Files.list(directory)) {
        return files.filter(file -> !file.endsWith("shared.zip")).toList();
      }
    }

    /** Revokes Ann while the close waits at that entry, and returns what it threw. */
    Throwable revokeDuring(ThrowingCallable closing) throws Exception {
      Future<Throwable> failure = inBackground(() -> catchThrowable(closing));
      try (OutputStream held = Files.newOutputStream(pipe)) {
        // A later close finds a plain file again.
        Files.delete(pipe);
        Files.createFile(pipe);
        var unused = inBackground(DeferredOutputIT.this::revoke);
        Wait.until("the revoke", PATIENCE, () -> guard.isKnownRevoked(ticket));
        // Past the time for which an aborted effect may go on writing.
        Thread.sleep(1_000);
      }
      return failure.get();
    }
  }

  private Map<String, String> contents(String name) throws IOException {
    Map<String, String> contents = new HashMap<>();
    try (ZipFile file = new ZipFile(directory.resolve(name).toFile())) {
      for (ZipEntry entry : Collections.list(file.entries())) {
        contents.put(entry.getName(), new String(file.getInputStream(entry).readAllBytes(), UTF_8));
      }
    }
    return contents;
  }

  @Test
  void bytesThatAnotherJobFlushesStayUnderTheirOwnTicket() throws Exception {
    FileSystem zip = zip("shared.zip");
    Path encrypted = directory.resolve("secret");
    OutputStream cipher = encrypted(encrypted);
    try (Peer peer = new Peer()) {
      URI uri = URI.create("http://127.0.0.1:" + peer.address().getPort());
      var request = (HttpURLConnection) uri.toURL().openConnection();
      request.setDoOutput(true);
      request.setReadTimeout(1_000);
      OutputStream entry;
      try (Permit.Scope onlyAName = Gate.exempt()) {
        entry = Files.newOutputStream(zip.getPath("r"));
      }
      for (OutputStream kept : List.of(entry, cipher, request.getOutputStream())) {
        OutputStream out = new BufferedOutputStream(kept);
        Callable<Boolean> other =
            () -> {
              guard.run(
                  othersTicket,
                  permit -> {
                    // A zip file system would refuse this job's own bytes.
                    if (kept.equals(entry)) {
                      out.flush();
                    } else {
                      out.write('b');
                    }
                  });
              return true;
            };
        guard.<Exception>run(
            ticket,
            permit -> {
              out.write(RECORD);
              inBackground(other).get();
            });
      }
      entry.close();

      revoke();

      assertThatThrownBy(zip::close).satisfies(OnCluster::assertRevoked);
      assertThatThrownBy(cipher::close).satisfies(OnCluster::assertRevoked);
      assertThatThrownBy(request::getResponseCode).satisfies(OnCluster::assertRevoked);
    }
    assertThat(entries("shared.zip")).isZero();
    assertThat(encrypted).isEmptyFile();
  }

  @Test
  void bufferOverAZipEntryTakesAUnitsBytesUnderItsTickets() throws Exception {
    FileSystem zip = zip("shared.zip");
    OutputStream out;
    try (Permit.Scope onlyAName = Gate.exempt()) {
      out = new BufferedOutputStream(Files.newOutputStream(zip.getPath("r")));
    }
    assertThatThrownBy(() -> out.write(RECORD)).hasMessageContaining("no permit");
    try (Permit.Scope unit = enterUnit(List.of(ticket))) {
      out.write(RECORD);
    }
    revoke();
    guard.run(othersTicket, permit -> out.close());
    assertThatThrownBy(zip::close).satisfies(OnCluster::assertRevoked);
    assertThat(entries("shared.zip")).isZero();
  }
}
