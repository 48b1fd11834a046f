package io.fenceline.agent;

import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Enforcement;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.spi.Daemons;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.example.Asker;

/**
 * A component that does as it is told on standard input. A name that starts with "receiver" has no
 * timer.
 */
public final class WorkerMain {
  /**
   * In the stress file: the stamp to use, the latest stamp reported as stopped, and two counters.
   */
  static final long STAMP = 0;

  static final long STOPPED = 64;
  static final long RAN = 128;
  static final long LATE = 192;
  static final VarHandle LONG = ValueLayout.JAVA_LONG.varHandle();

  private static final long SLOW_ABORT_MILLIS = 300;

  private final Guard guard;
  private Permit permit;

  private WorkerMain(Guard guard) {
    this.guard = guard;
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    Enforcement enforcement =
        args[1].startsWith("receiver") ? Enforcement.RECEIVER : Enforcement.KERNEL_TIMER;
    GuardOptions options = GuardOptions.of(Path.of(args[0]), args[1], "test", "tests");
    WorkerMain worker = new WorkerMain(Guard.open(options.withEnforcement(enforcement)));
    for (String line = IO.readln(); line != null; line = IO.readln()) {
      try {
        IO.println(worker.obey(line.split(" ", -1)));
      } catch (Refused refused) {
        IO.println(refused.reason());
      } catch (IllegalStateException e) {
        IO.println(e.getMessage());
      }
    }
  }

  private Object obey(String[] words) throws IOException, InterruptedException, Refused {
    switch (words[0]) {
      case "lease" -> {
        return guard.awaitLease(Duration.ofSeconds(60));
      }
      case "run" -> guard.run(Ticket.parse(words[1]), _ -> {});
      case "begin" ->
          permit = guard.begin(Ticket.parse(words[1]), EffectOptions.DEFAULT.withAbort(() -> {}));
      case "send" ->
          permit =
              guard.begin(
                  Ticket.parse(words[1]), EffectOptions.receiverEnforced(Duration.ofSeconds(1)));
      case "last" ->
          sendAndExit(Ticket.parse(words[1]), Path.of(words[2]), Boolean.parseBoolean(words[3]));
      case "spin" -> spin(Ticket.parse(words[1]));
      case "lanes" -> growLanes();
      case "end" -> permit.close();
      case "hang" -> guard.run(Ticket.parse(words[1]), _ -> hang());
      case "stress" -> {
        Gate.declare("file:" + words[1]);
        stress(map(Path.of(words[1])));
      }
      default -> throw new IllegalArgumentException(words[0]);
    }
    return "ok";
  }

  /** As contention would, which a starved machine may never show. */
  private void growLanes() {
    try {
      Object lanes = guard;
      for (String name : new String[] {"guardThread", "current", "sideLanes"}) {
        Field field = lanes.getClass().getDeclaredField(name);
        field.setAccessible(true);
        lanes = field.get(lanes);
      }
      Method grow = lanes.getClass().getDeclaredMethod("tryAdd");
      grow.setAccessible(true);
      for (int added = 0; added < 2; ) {
        added += (boolean) grow.invoke(lanes) ? 1 : 0;
      }
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(e.getMessage(), e);
    }
  }

  private void spin(Ticket ticket) throws Refused {
    for (int i = 0; i < 200_000; i++) {
      guard.run(ticket, _ -> {});
    }
  }

  /** Its one effect lasts until the reader has answered. */
  @SuppressWarnings("SystemExitOutsideMain") // The exit is what is tested.
  private void sendAndExit(Ticket ticket, Path reader, boolean closesGuard)
      throws IOException, Refused {
    // So that none of the guard's own looks at the socket comes before the exit.
    Daemons.schedule(() -> new Semaphore(0).acquireUninterruptibly(), 0);
    SocketChannel socket = SocketChannel.open(UnixDomainSocketAddress.of(reader));
    guard.run(ticket, _ -> Asker.ask(socket));
    if (closesGuard) {
      guard.close();
      Runtime.getRuntime().halt(0);
    }
    System.exit(0);
  }

  private static void hang() throws InterruptedException {
    IO.println("hanging");
    try {
      Thread.sleep(Long.MAX_VALUE);
    } finally {
      Thread.sleep(SLOW_ABORT_MILLIS);
    }
  }

  static MemorySegment map(Path file) throws IOException {
    try (FileChannel channel =
        FileChannel.open(
            file, StandardOpenOption.READ, StandardOpenOption.WRITE, StandardOpenOption.CREATE)) {
      return channel.map(FileChannel.MapMode.READ_WRITE, 0, 256, Arena.ofAuto());
    }
  }

  /**
   * Runs effects on grant 0, and counts any that is still open after it was reported as stopped.
   */
  private void stress(MemorySegment shared) {
    EffectOptions options = EffectOptions.DEFAULT.withAbort(() -> {});
    for (long stamp = 0; stamp >= 0; stamp = (long) LONG.getVolatile(shared, STAMP)) {
      try (Permit _ = guard.begin(new Ticket(FakeLog.CLUSTER, 0, 0, (int) stamp), options)) {
        long ran = (long) LONG.getAndAdd(shared, RAN, 1L);
        // Now and then outlast a round, so that an agent that overlooked the effect would be
        // caught.
        long until = System.nanoTime() + (ran % 256 == 0 ? 1_000_000 : 0);
        do {
          if ((long) LONG.getVolatile(shared, STOPPED) > stamp) {
            LONG.getAndAdd(shared, LATE, 1L);
          }
        } while (System.nanoTime() < until);
      } catch (Refused stale) {
        Thread.onSpinWait();
      }
    }
  }
}
