package io.fenceline.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fenceline.base.Clock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "probe",
    description = {
      "Shows when the machine, its disk or the network stalls, with no Fenceline code in the path.",
      "Run it on every machine of a drill. Each line has a stall's start in microseconds since",
      "1970, its kind (wake, sync, echo or loss), its length in microseconds, and the peer."
    })
final class PlatformProbe implements Callable<Integer> {
  private static final long WAKE_MILLIS = 2;
  private static final long ECHO_MILLIS = 25;
  private static final byte QUESTION = 0;
  private static final byte ANSWER = 1;

  @Option(names = "--seconds", required = true, description = "How long to run.")
  int seconds;

  @Option(names = "--port", description = "The UDP port on which every probe answers.")
  int port = 7390;

  @Option(names = "--peers", split = ",", description = "Machines to send echoes to.")
  List<String> peers = List.of();

  @Option(names = "--sync-in", description = "A directory in which to time small synced writes.")
  @Nullable Path syncDirectory;

  @Option(names = "--over-ms", description = "The shortest stall to print.")
  int overMillis = 8;

  private interface Loop {
    void run() throws IOException, InterruptedException;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    DatagramChannel socket = DatagramChannel.open().bind(new InetSocketAddress(port));
    start(() -> receive(socket));
    start(() -> ask(socket));
    Path directory = syncDirectory;
    if (directory != null) {
      start(() -> sync(directory));
    }
    for (long end = now() + seconds * 1_000_000L; now() < end; ) {
      long dueMicros = now() + MILLISECONDS.toMicros(WAKE_MILLIS);
      Thread.sleep(WAKE_MILLIS);
      report(dueMicros, "wake", "");
    }
    return 0;
  }

  private void ask(DatagramChannel socket) throws IOException, InterruptedException {
    List<InetSocketAddress> addresses =
        peers.stream().map(peer -> new InetSocketAddress(peer, port)).toList();
    for (long round = 1; ; round++) {
      for (int peer = 0; peer < addresses.size(); peer++) {
        ByteBuffer question = ByteBuffer.allocate(21).put(QUESTION).putInt(peer).putLong(round);
        socket.send(question.putLong(now()).flip(), addresses.get(peer));
      }
      Thread.sleep(ECHO_MILLIS);
    }
  }

  private void receive(DatagramChannel socket) throws IOException {
    AtomicLongArray lastRounds = new AtomicLongArray(peers.size());
    ByteBuffer packet = ByteBuffer.allocate(21);
    while (true) {
      SocketAddress from = socket.receive(packet.clear());
      if (packet.flip().get(0) == QUESTION) {
        socket.send(packet.put(0, ANSWER), from);
        continue;
      }
      int peer = packet.getInt(1);
      long round = packet.getLong(5);
      long askedMicros = packet.getLong(13);
      long missed = round - lastRounds.getAndAccumulate(peer, round, Math::max) - 1;
      if (missed > 0 && missed < round - 1) {
        report(askedMicros - MILLISECONDS.toMicros(missed * ECHO_MILLIS), "loss", peers.get(peer));
      }
      report(askedMicros, "echo", peers.get(peer));
    }
  }

  private void sync(Path directory) throws IOException, InterruptedException {
    Path file = Files.createTempFile(directory, "probe-", "");
    try (FileChannel out =
        FileChannel.open(file, StandardOpenOption.WRITE, StandardOpenOption.DELETE_ON_CLOSE)) {
      while (true) {
        long startMicros = now();
        out.write(ByteBuffer.allocate(64), 0);
        out.force(false);
        report(startMicros, "sync", "");
        Thread.sleep(ECHO_MILLIS);
      }
    }
  }

  private void report(long sinceMicros, String kind, String peer) {
    long micros = now() - sinceMicros;
    if (micros > MILLISECONDS.toMicros(overMillis)) {
      System.out.println(sinceMicros + "\t" + kind + "\t" + micros + "\t" + peer);
    }
  }

  private static void start(Loop loop) {
    Thread.ofPlatform()
        .daemon()
        .start(() -> {
          try {
            loop.run();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
          }
        });
  }

  private static long now() {
    return Clock.system().wallMicros();
  }
}
