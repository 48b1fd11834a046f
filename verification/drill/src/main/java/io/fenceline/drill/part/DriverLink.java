package io.fenceline.drill.part;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.fenceline.checker.Line;
import io.fenceline.checker.Recorder;
import io.fenceline.drill.pb.FilePiece;
import io.fenceline.drill.pb.FromDriver;
import io.fenceline.drill.pb.Pong;
import io.fenceline.drill.pb.ToDriver;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** A part's connection to the driver. It measures the clocks, and delivers the records. */
@SuppressWarnings({
  "BadInstanceof", // It names a value that may be null.
  "FutureReturnValueIgnored" // The pings end with their thread.
})
public final class DriverLink {
  public static final int VERSION = 2;
  public static final int MAX_MESSAGE_BYTES = 16 << 20;

  private static final int PING_MILLIS = 200;
  private static final int PINGS_PER_RECORD = 10;
  private static final int PIECE_BYTES = 1 << 20;

  private final PartContext stage;
  private final EventLoop loop;
  private final Uplink uplink;
  private final CompletableFuture<Long> start = new CompletableFuture<>();
  private final CompletableFuture<Void> over = new CompletableFuture<>();
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private Consumer<FromDriver> traffic = message -> {};
  private boolean ready;
  private long announcedMicros;
  private int pongs;
  private @Nullable ClockOffset best;
  private long offsetMicros;

  DriverLink(PartContext stage, EventLoop loop) throws IOException {
    this.stage = stage;
    this.loop = loop;
    this.uplink = new Uplink(stage, loop, stage.site().driver());
  }

  /** The thread that delivers traffic. */
  public EventLoop loop() {
    return loop;
  }

  /** Starts dialling. Jobs and notices go to {@code traffic}. */
  public void open(Consumer<FromDriver> traffic) {
    this.traffic = traffic;
    uplink.open(this::connected, this::receive);
    loop.scheduleWithFixedDelay(this::ping, PING_MILLIS, PING_MILLIS, MILLISECONDS);
  }

  public Uplink uplink() {
    return uplink;
  }

  void send(ToDriver.Builder message) {
    uplink.send(message);
  }

  public void sayReady() {
    loop.execute(() -> {
      ready = true;
      send(ToDriver.newBuilder().setReady(true));
    });
  }

  /** Second 0, on this machine's clock. */
  CompletableFuture<Long> start() {
    return start;
  }

  CompletableFuture<Void> over() {
    return over;
  }

  CompletableFuture<Void> closed() {
    return closed;
  }

  /** Sends all of this part's output, and returns false if the connection broke. */
  boolean deliver() throws IOException {
    Path directory = stage.site().out();
    List<Path> files = List.of();
    if (!stage.site().besideDriver()) {
      try (Stream<Path> all = Files.walk(directory)) {
        files = all.filter(Files::isRegularFile).toList();
      }
    }
    if (!(uplink.channel() instanceof Channel open)) {
      return false;
    }
    for (Path file : files) {
      FilePiece.Builder piece =
          FilePiece.newBuilder().setPath(directory.relativize(file).toString());
      try (InputStream in = Files.newInputStream(file)) {
        while (in.available() > 0) {
          byte[] bytes = in.readNBytes(PIECE_BYTES);
          piece.setBytes(compressed(bytes));
          write(open, ToDriver.newBuilder().setFilePiece(piece));
          piece.setOffset(piece.getOffset() + bytes.length);
        }
      }
    }
    return write(open, ToDriver.newBuilder().setDelivered(true));
  }

  private static ByteString compressed(byte[] bytes) throws IOException {
    ByteString.Output packed = ByteString.newOutput();
    try (OutputStream gzip = new GZIPOutputStream(packed)) {
      gzip.write(bytes);
    }
    return packed.toByteString();
  }

  private static boolean write(Channel open, ToDriver.Builder message) {
    return open.writeAndFlush(message.build()).awaitUninterruptibly().isSuccess();
  }

  private void ping() {
    send(ToDriver.newBuilder().setPing(Recorder.now()));
  }

  /** Records the best of each few measurements, which is the one that waited least. */
  private void measure(Pong pong) {
    ClockOffset sample = ClockOffset.of(pong.getPing(), pong.getDriverMicros(), Recorder.now());
    ClockOffset chosen = best == null || sample.errorMicros() < best.errorMicros() ? sample : best;
    best = chosen;
    if (++pongs % PINGS_PER_RECORD == 1 && !stage.site().besideDriver() && !over.isDone()) {
      offsetMicros = chosen.offsetMicros();
      best = null;
      stage
          .recorder()
          .write(
              new Line.ClockOffset(
                  chosen.atMicros(), stage.machine(), offsetMicros, chosen.errorMicros()));
    }
    if (announcedMicros != 0) {
      start.complete(announcedMicros - offsetMicros);
    }
  }

  private void connected() {
    if (ready) {
      sayReady();
    }
  }

  private void receive(FromDriver message) {
    switch (message.getKindCase()) {
      case PONG -> measure(message.getPong());
      case START_MICROS -> announcedMicros = message.getStartMicros();
      case LEADER ->
          stage.leaderAt(message.getLeader().getAtS()).complete(message.getLeader().getNode());
      case OVER -> over.complete(null);
      case CLOSED -> {
        over.complete(null);
        closed.complete(null);
      }
      case REFUSAL -> stage.fail(new IllegalStateException(message.getRefusal()));
      default -> traffic.accept(message);
    }
  }
}
