package io.fenceline.agent.watchdog;

import io.fenceline.base.Clock;
import io.fenceline.guard.internal.core.KernelTimer;
import io.fenceline.guard.internal.linux.Descriptor;
import io.fenceline.guard.internal.linux.LocalSocket;
import io.fenceline.guard.internal.linux.Poll;
import io.fenceline.guard.internal.linux.Priority;
import io.fenceline.guard.internal.linux.TimerFd;
import io.fenceline.guard.internal.watchdog.WatchedSocket;
import io.fenceline.guard.sink.TcpSocket;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds each {@link WatchedSocket} of a host, and resets a socket whose timer has run out or whose
 * owner has died.
 *
 * <p>A copy also keeps a socket open that its owner's death would have reset. So this runs in a
 * process of its own, under a kill timer: if it is frozen too, the kernel closes the copies in
 * time.
 */
public final class SocketWatchdog {
  private static final long SWEEP_NANOS = 10_000_000;
  private static final long RESTING_NANOS = 200_000_000;

  /** No longer than the abort lead, which is the least that a loan not yet seen has left. */
  private static final long SILENCE_NANOS = 1_000_000_000;

  private static final long UNWANTED_NANOS = 2_000_000_000;

  private record Watched(Descriptor socket, TimerFd timer) {}

  /** One component's process. */
  private record Lender(LocalSocket link, List<Watched> sockets) {}

  private final Clock clock = Clock.system();
  private final KernelTimer killTimer = new KernelTimer(clock);
  private final Poll poll = new Poll();
  private final List<Lender> lenders = new ArrayList<>();
  private final LocalSocket listener;

  private SocketWatchdog(LocalSocket listener) {
    this.listener = listener;
  }

  /** Takes the socket's path, and its mode in octal. Ends once no component is connected. */
  public static void main(String[] arguments) throws IOException {
    // It is killed if it does not get to run, and an embedded agent has no priority to pass on.
    Priority.raise();
    Path address = Path.of(arguments[0]);
    new SocketWatchdog(LocalSocket.listen(address, Integer.parseInt(arguments[1], 8))).run();
  }

  private void run() throws IOException {
    long wantedNanos = clock.bootNanos();
    long sweptNanos = wantedNanos - SWEEP_NANOS;
    for (long now = wantedNanos; now - wantedNanos < UNWANTED_NANOS; now = clock.bootNanos()) {
      if (now - sweptNanos >= SWEEP_NANOS) {
        sweptNanos = now;
        killTimer.arm(now + sweep());
      }
      serve();
      wantedNanos = lenders.isEmpty() ? wantedNanos : now;
    }
  }

  private void serve() throws IOException {
    List<LocalSocket> sockets = new ArrayList<>();
    lenders.forEach(lender -> sockets.add(lender.link()));
    sockets.add(listener);
    boolean holding = lenders.stream().anyMatch(lender -> !lender.sockets().isEmpty());
    poll.await(sockets, holding ? SWEEP_NANOS : RESTING_NANOS);
    int listenerIndex = lenders.size();
    for (int i = listenerIndex - 1; i >= 0; i--) {
      if (poll.isReadable(i)) {
        take(lenders.get(i));
      }
      if (poll.hasEnded(i)) {
        Lender dead = lenders.remove(i);
        dead.sockets()
            .forEach(watched -> end(watched, WatchedSocket.isArmed(watched.timer().leftNanos())));
        dead.link().close();
      }
    }
    if (poll.isReadable(listenerIndex)) {
      greet();
    }
  }

  /** A message must carry a descriptor, so the greeting is one that gives nothing away. */
  private void greet() throws IOException {
    LocalSocket link = listener.accept();
    if (link != null) {
      lenders.add(new Lender(link, new ArrayList<>()));
      try (Descriptor greeting = Descriptor.anonymous("fenceline-watchdog")) {
        link.send(List.of(greeting));
      }
    }
  }

  private static void take(Lender lender) {
    for (var got = lender.link().receive(false);
        !got.isEmpty();
        got = lender.link().receive(false)) {
      if (got.size() == 2) {
        lender.sockets().add(new Watched(got.get(0), new TimerFd(got.get(1))));
      } else {
        got.forEach(Descriptor::close);
      }
    }
  }

  /** Returns how long this process may now be silent. */
  private long sweep() {
    long silenceNanos = SILENCE_NANOS;
    for (Lender lender : lenders) {
      List<Watched> kept = new ArrayList<>();
      for (Watched watched : lender.sockets()) {
        long leftNanos = watched.timer().leftNanos();
        if (leftNanos == 0 || WatchedSocket.isEnded(leftNanos)) {
          end(watched, leftNanos == 0);
        } else {
          kept.add(watched);
          silenceNanos = Math.min(silenceNanos, leftNanos + WatchedSocket.LEAD_NANOS);
        }
      }
      lender.sockets().clear();
      lender.sockets().addAll(kept);
    }
    return silenceNanos;
  }

  private static void end(Watched watched, boolean reset) {
    try (Descriptor copy = watched.socket();
        TimerFd timer = watched.timer()) {
      if (reset) {
        try (TcpSocket socket = TcpSocket.of(copy.number())) {
          socket.reset();
        }
      }
    } catch (IOException e) {
      // One component's bad descriptor must not end the watch over the others' sockets.
      System.err.println("Cannot reset a socket: " + e.getMessage());
    }
  }
}
