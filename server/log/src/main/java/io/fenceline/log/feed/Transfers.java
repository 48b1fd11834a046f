package io.fenceline.log.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.fenceline.log.ledger.Cells;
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
 * Admits subscribers that are far behind, in order of arrival. Each takes room in a window until
 * its agent shows that it has caught up, so a returning fleet is served as fast as the network
 * delivers, and leases and Raft's messages never queue behind more than the window.
 */
final class Transfers {
  private static final int WINDOW_BYTES = 64 << 20;

  /** So from 4 to 256 transfers run at once. */
  private static final int LEAST_ROOM = 256 << 10;

  private static final int MOST_ROOM = 16 << 20;

  /** An agent with a relay is sent little more than the names of its chunks. */
  private static final int RELAYED_ROOM = 16 << 10;

  private static final int PACKETS_PER_ROUND = 128;
  private static final int SENT_BYTES_PER_ROUND = 2 << 20;

  /** Encoding runs on the core's thread, where it delays the hosts that are serving. */
  private static final int WORK_PER_ROUND = 3 * Cells.PAGE_CELLS;

  private static final long ROUND_NANOS = MILLISECONDS.toNanos(4);
  private static final long STALLED_NANOS = MILLISECONDS.toNanos(3_000);
  private static final long UNCONFIRMED_NANOS = MILLISECONDS.toNanos(500);
  private static final long REMINDER_NANOS = MILLISECONDS.toNanos(700);

  /** An agent that hears nothing of its table for 2 s would give up its place for another node. */
  private static final byte[] REMINDER =
      Framing.frame(ToAgent.newBuilder().setTablePart(TablePart.getDefaultInstance()).build());

  private static final class Place {
    final Transfer transfer;
    int room;
    long sinceNanos;

    Place(Transfer transfer, long nowNanos) {
      this.transfer = transfer;
      sinceNanos = nowNanos;
    }
  }

  private final Ledger ledger;
  private final CatchUpEncoder encoder;
  private final Consumer<Subscriber> onDone;
  private final SequencedMap<Subscriber, Place> waiting = new LinkedHashMap<>();
  private final SequencedMap<Subscriber, Place> sending = new LinkedHashMap<>();
  private final Map<Subscriber, Place> unconfirmed = new LinkedHashMap<>();
  private int roomTaken;
  private long roundNanos;
  private long remindedNanos;

  Transfers(Ledger ledger, Consumer<Subscriber> onDone, long nowNanos) {
    this.ledger = ledger;
    this.onDone = onDone;
    encoder = new CatchUpEncoder(ledger, nowNanos);
    roundNanos = nowNanos - ROUND_NANOS;
    remindedNanos = nowNanos;
  }

  void add(Subscriber subscriber, long nowNanos) {
    confirm(subscriber);
    waiting.put(subscriber, new Place(new Transfer(ledger, encoder, subscriber), nowNanos));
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

  /** Sends a chunk that an agent's relay lacks. Without it, the link is of no more use. */
  void fetch(AgentConnection link, ByteString name) {
    ByteString chunk = encoder.chunk(name);
    if (chunk != null && link.writable()) {
      link.send(ToAgent.newBuilder().setChunk(chunk).build());
    } else {
      link.close();
    }
  }

  void prepare(long nowNanos) {
    encoder.prepare(nowNanos);
  }

  long nanosUntilDue(long nowNanos) {
    return isIdle() ? Long.MAX_VALUE : roundNanos + ROUND_NANOS - nowNanos;
  }

  private boolean isIdle() {
    return waiting.isEmpty() && sending.isEmpty();
  }

  void round(long nowNanos) {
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
    while (!waiting.isEmpty() && roomTaken < WINDOW_BYTES) {
      Place place = waiting.pollFirstEntry().getValue();
      place.room =
          place.transfer.subscriber().request().getHasRelay()
              ? RELAYED_ROOM
              : Math.clamp(place.transfer.bytesLeft(), LEAST_ROOM, MOST_ROOM);
      place.sinceNanos = nowNanos;
      roomTaken += place.room;
      sending.put(place.transfer.subscriber(), place);
    }
  }

  /** Goes round the transfers, which keeps them near enough to each other to share encodings. */
  private void send(long nowNanos) {
    long workLimit = encoder.work() + WORK_PER_ROUND;
    int sent = 0;
    int blocked = 0;
    int packets = 0;
    while (blocked < sending.size()
        && packets < PACKETS_PER_ROUND
        && sent < SENT_BYTES_PER_ROUND
        && encoder.work() < workLimit) {
      Place place = sending.pollFirstEntry().getValue();
      Subscriber subscriber = place.transfer.subscriber();
      if (subscriber.link().writable()) {
        sent += place.transfer.sendNext(workLimit, nowNanos);
        place.sinceNanos = nowNanos;
        packets++;
        blocked = 0;
      } else {
        blocked++;
      }
      if (place.transfer.isDone()) {
        unconfirmed.put(subscriber, place);
        onDone.accept(subscriber);
      } else {
        sending.putLast(subscriber, place);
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

  private void release(Map<Subscriber, Place> from, Subscriber subscriber) {
    Place place = from.remove(subscriber);
    roomTaken -= place == null ? 0 : place.room;
  }

  private static List<Subscriber> overdue(Map<Subscriber, Place> among, long beforeNanos) {
    return among.values().stream()
        .filter(place -> place.sinceNanos - beforeNanos < 0)
        .map(place -> place.transfer.subscriber())
        .toList();
  }
}
