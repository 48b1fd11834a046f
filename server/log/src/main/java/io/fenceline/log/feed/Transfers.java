package io.fenceline.log.feed;

import static com.google.common.base.Verify.verify;
import static io.fenceline.protocol.AgentLinkTimings.REMINDER_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.pb.TablePart;
import io.fenceline.protocol.pb.ToAgent;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Admits subscribers that are far behind, in order of arrival. Each holds a share of a window until
 * its agent shows that it has caught up, so a returning fleet is served as fast as the network
 * delivers, and leases and Raft's messages never queue behind more than the window.
 */
final class Transfers {
  private static final int WINDOW_BYTES = 64 << 20;

  /** A transfer's share of the window is kept within these, so 4 to 256 run at once. */
  private static final int MIN_SHARE_BYTES = 256 << 10;

  private static final int MAX_SHARE_BYTES = 16 << 20;

  /** The agents behind a feeder share one copy of what they are sent. */
  private static final int FEEDER_SHARE_BYTES = 16 << 10;

  private static final int PACKETS_PER_ROUND = 128;

  /** What goes to the agents behind a feeder shares one packet, and costs a few bytes for each. */
  private static final int FEEDER_SENDS_PER_PACKET = 16;

  private static final int SENT_BYTES_PER_ROUND = 2 << 20;

  /** Encoding runs on the core's thread, where it delays the hosts that are serving. */
  private static final int WORK_PER_ROUND = 48 << 10;

  private static final long ROUND_NANOS = MILLISECONDS.toNanos(4);
  private static final long STALLED_NANOS = MILLISECONDS.toNanos(3_000);
  private static final long UNCONFIRMED_NANOS = MILLISECONDS.toNanos(500);

  /** Without this, a queued agent would take its catch-up for stalled, and change node. */
  private static final byte[] REMINDER =
      Framing.frame(ToAgent.newBuilder().setTablePart(TablePart.getDefaultInstance()).build());

  private static final class Entry {
    final Transfer transfer;
    int shareBytes;
    long sinceNanos;

    Entry(Transfer transfer, long nowNanos) {
      this.transfer = transfer;
      sinceNanos = nowNanos;
    }
  }

  private final Ledger ledger;
  private final CatchUpEncoder encoder;
  private final Consumer<Subscriber> onDone;
  private final SequencedMap<Subscriber, Entry> waiting = new LinkedHashMap<>();
  private final SequencedMap<Subscriber, Entry> sending = new LinkedHashMap<>();
  private final Map<Subscriber, Entry> unconfirmed = new LinkedHashMap<>();
  private int windowUsed;
  private long roundNanos;
  private long remindedNanos;

  Transfers(Ledger ledger, Consumer<Subscriber> onDone, long nowNanos) {
    this.ledger = ledger;
    this.onDone = onDone;
    encoder = new CatchUpEncoder(ledger);
    roundNanos = nowNanos - ROUND_NANOS;
    remindedNanos = nowNanos;
  }

  void add(Subscriber subscriber, long nowNanos) {
    verify(!sending.containsKey(subscriber), "a subscriber has two transfers");
    confirm(subscriber);
    waiting.put(subscriber, new Entry(new Transfer(ledger, encoder, subscriber), nowNanos));
  }

  void remove(Subscriber subscriber) {
    waiting.remove(subscriber);
    release(sending, subscriber);
    confirm(subscriber);
  }

  /** The agent has what it was sent. */
  void confirm(Subscriber subscriber) {
    release(unconfirmed, subscriber);
  }

  long nanosUntilDue(long nowNanos) {
    return isIdle() ? Long.MAX_VALUE : roundNanos + ROUND_NANOS - nowNanos;
  }

  private boolean isIdle() {
    return waiting.isEmpty() && sending.isEmpty();
  }

  void round(long nowNanos) {
    encoder.dropUnwantedImage(nowNanos);
    if (isIdle() || nowNanos - roundNanos < ROUND_NANOS) {
      return;
    }
    roundNanos = nowNanos;
    dropOverdue(nowNanos);
    admit(nowNanos);
    send(nowNanos);
    remind(nowNanos);
  }

  private void dropOverdue(long nowNanos) {
    for (Subscriber subscriber : overdue(unconfirmed, nowNanos - UNCONFIRMED_NANOS)) {
      confirm(subscriber);
    }
    for (Subscriber subscriber : overdue(sending, nowNanos - STALLED_NANOS)) {
      if (!subscriber.link().writable()) {
        remove(subscriber);
        subscriber.link().close();
      }
    }
  }

  private void admit(long nowNanos) {
    while (!waiting.isEmpty() && windowUsed < WINDOW_BYTES) {
      Entry entry = waiting.pollFirstEntry().getValue();
      entry.shareBytes =
          entry.transfer.subscriber().feeder() != null
              ? FEEDER_SHARE_BYTES
              : Math.clamp(entry.transfer.bytesLeft(), MIN_SHARE_BYTES, MAX_SHARE_BYTES);
      entry.sinceNanos = nowNanos;
      windowUsed += entry.shareBytes;
      sending.put(entry.transfer.subscriber(), entry);
    }
  }

  /** Goes round the transfers, which keeps them near enough to each other to share encodings. */
  private void send(long nowNanos) {
    long workLimit = encoder.work() + WORK_PER_ROUND;
    int sent = 0;
    int blocked = 0;
    int sends = 0;
    while (blocked < sending.size()
        && sends < PACKETS_PER_ROUND * FEEDER_SENDS_PER_PACKET
        && sent < SENT_BYTES_PER_ROUND
        && encoder.work() < workLimit) {
      Entry entry = sending.pollFirstEntry().getValue();
      Subscriber subscriber = entry.transfer.subscriber();
      if (subscriber.hasRoomForCatchUp() && entry.transfer.canSend()) {
        int bytes = entry.transfer.sendNext(workLimit, nowNanos);
        sent += subscriber.feeder() == null ? bytes : 0;
        entry.sinceNanos = nowNanos;
        sends += subscriber.feeder() == null ? FEEDER_SENDS_PER_PACKET : 1;
        blocked = 0;
      } else {
        blocked++;
      }
      if (entry.transfer.isDone()) {
        unconfirmed.put(subscriber, entry);
        onDone.accept(subscriber);
      } else {
        sending.putLast(subscriber, entry);
      }
    }
  }

  private void remind(long nowNanos) {
    if (nowNanos - remindedNanos >= REMINDER_NANOS) {
      remindedNanos = nowNanos;
      overdue(waiting, nowNanos - REMINDER_NANOS).stream()
          .filter(subscriber -> subscriber.link().writable())
          .forEach(subscriber -> subscriber.link().send(REMINDER));
    }
  }

  private void release(Map<Subscriber, Entry> from, Subscriber subscriber) {
    Entry entry = from.remove(subscriber);
    windowUsed -= entry == null ? 0 : entry.shareBytes;
    verify(windowUsed >= 0, "a share of the window was released twice");
  }

  private static List<Subscriber> overdue(Map<Subscriber, Entry> among, long beforeNanos) {
    return among.values().stream()
        .filter(entry -> entry.sinceNanos - beforeNanos < 0)
        .map(entry -> entry.transfer.subscriber())
        .toList();
  }
}
