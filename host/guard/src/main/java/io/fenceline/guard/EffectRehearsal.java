package io.fenceline.guard;

import io.fenceline.base.Clock;
import io.fenceline.base.Ticket;
import io.fenceline.guard.internal.core.Rehearsing;
import io.fenceline.guard.internal.linux.Descriptor;
import io.fenceline.guard.internal.linux.SharedMemory;
import io.fenceline.guard.internal.shm.HostDirectory;
import io.fenceline.guard.internal.shm.MockHost;
import io.fenceline.guard.internal.shm.SlotLayout;
import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.StandardProtocolFamily;
import java.nio.ByteBuffer;
import java.nio.channels.NotYetConnectedException;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Takes a throwaway guard through renewals, effects and aborts, before the JVM's first real guard
 * registers. Loading, linking and compiling that code takes as long as hundreds of jobs. It would
 * otherwise be done under an armed kill timer, by all of a host's components at once, and partly on
 * the thread that renews the lease. See journal/first-effects.md.
 *
 * <p>Its table is its own, its timer never fires, and no byte of its effects goes anywhere.
 */
final class EffectRehearsal {
  /** The JVM asks for a method at about its 200th call, and drops the request if calls cease. */
  private static final int EFFECTS = 1_024;

  private static final long LONGEST_MILLIS = 10_000;

  private static final Clock NEVER_FIRING =
      new Clock() {
        @Override
        public long bootNanos() {
          return Clock.system().bootNanos();
        }

        @Override
        public long wallMicros() {
          return Clock.system().wallMicros();
        }

        @Override
        public long kernelNanosAt(long bootNanos) {
          return Long.MAX_VALUE / 2;
        }
      };

  private static boolean isDone;

  private final MockHost host;
  private final Attachment attachment;
  private final Guard guard;
  private final EffectOptions effects;

  private EffectRehearsal(GuardOptions options, MockHost host, Attachment attachment) {
    this.host = host;
    this.attachment = attachment;
    guard = new HostGuard(options, attachment);
    effects =
        options.enforcement() == Enforcement.RECEIVER
            ? EffectOptions.receiverEnforced(Duration.ofSeconds(1)).withReceiverClock()
            : EffectOptions.DEFAULT;
  }

  /** It has a thread of its own, so that its aborts interrupt nobody else. */
  static synchronized void runOnce(GuardOptions options) {
    if (isDone) {
      return;
    }
    isDone = true;
    try (Permit.Scope own = Permit.outside()) {
      Thread thread = new Rehearsing(() -> runQuietly(options));
      thread.start();
      thread.join(LONGEST_MILLIS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static void runQuietly(GuardOptions options) {
    try {
      run(options);
    } catch (IOException | Refused | InterruptedException | RuntimeException cutShort) {
      // A pause may outlast its lease, or a sandbox may forbid a step. The rest loads on first use.
    }
  }

  private static void run(GuardOptions real) throws IOException, Refused, InterruptedException {
    GuardOptions options =
        real.withClock(NEVER_FIRING).withAbortLead(GuardOptions.DEFAULT_ABORT_LEAD);
    // The few pages stay mapped, since it would take a thread to give them up.
    try (Descriptor tableFile = Descriptor.anonymous("fenceline-rehearsal");
        Descriptor slotFile = Descriptor.anonymous("fenceline-rehearsal")) {
      var table = new SharedMemory(tableFile, MockHost.TABLE_BYTES, true);
      var slot = new SharedMemory(slotFile, SlotLayout.MAPPED_BYTES, true);
      table.lengthen(MockHost.TABLE_BYTES);
      slot.allocate(0, SlotLayout.FIRST_BYTES);
      var host = new MockHost(table.memory(), slot.memory());
      var directory = new HostDirectory(options.directory());
      var none = new Descriptor(-1);
      var attachment =
          new Attachment(
              options, new GuardMapping(directory, table, slot, MockHost.SLOT_ID, none, none));
      try {
        new EffectRehearsal(options, host, attachment).play(options.intercepts());
      } finally {
        attachment.closeTimer();
      }
    }
  }

  private void play(boolean intercepts) throws IOException, Refused, InterruptedException {
    renew();
    abort(false);
    abort(true);
    // A gate would refuse the writes of any other effect.
    if (intercepts && effects.enforcement() == Enforcement.KERNEL_TIMER) {
      try (OutputStream file = new BufferedOutputStream(new FileOutputStream("/dev/null"));
          SocketChannel socket = SocketChannel.open(StandardProtocolFamily.UNIX)) {
        guard.run(host.ticket(), effects, permit -> file.write(new byte[1]));
        work(permit -> send(socket));
      }
    } else {
      work(permit -> {});
    }
  }

  private void work(Guard.Effect<IOException> job)
      throws IOException, Refused, InterruptedException {
    for (int i = 0; i < EFFECTS; i++) {
      Ticket ticket = Ticket.parse(host.ticket().toString());
      if (guard.awaitLease(effects, Duration.ZERO) && !guard.isKnownRevoked(ticket)) {
        guard.run(ticket, effects, job);
      }
      guard.run(ticket, effects, permit -> renew());
    }
  }

  private void renew() {
    host.offerLease();
    attachment.core.wake();
    host.grantLease();
    attachment.core.wake();
  }

  private void abort(boolean hasOwnHook) throws InterruptedException {
    CountDownLatch aborted = new CountDownLatch(1);
    try {
      guard.run(
          host.ticket(),
          hasOwnHook ? effects.withAbort(aborted::countDown) : effects,
          permit -> {
            host.revoke();
            attachment.core.wake();
            boolean unused = aborted.await(1, TimeUnit.SECONDS);
            permit.check();
          });
    } catch (Refused expected) {
      renew();
    }
  }

  private static void send(SocketChannel nowhere) throws IOException {
    try {
      nowhere.write(ByteBuffer.allocate(1));
    } catch (NotYetConnectedException expected) {
      // The hooks have run by now.
    }
  }
}
