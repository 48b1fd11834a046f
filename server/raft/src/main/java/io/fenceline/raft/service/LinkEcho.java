package io.fenceline.raft.service;

import com.google.protobuf.ByteString;
import io.fenceline.raft.transport.PeerLink;
import io.fenceline.raft.transport.PeerTimings;
import io.fenceline.raft.transport.ReplyHandler;
import io.fenceline.raft.transport.pb.Kind;
import java.util.function.LongSupplier;

/** Times one link with an empty call, which queues behind the link's real traffic. */
public final class LinkEcho {
  private static final int PERIOD_MILLIS = 100;

  private final LongSupplier millis;
  private boolean out;

  /** Whether the latest call is out or has failed. */
  private boolean unanswered;

  /** When the first call after the last answer was sent. */
  private long askedMillis;

  /** A link that has never been up may still be shaking hands, which a busy machine makes slow. */
  private long allowanceMillis = PeerTimings.CALL_TIMEOUT;

  /** The link's counts of bytes sent: before the last answered call, and before the latest. */
  private long deliveredBytes;

  private long sentBytes;
  private Wait last = Wait.NONE;

  public LinkEcho(LongSupplier millis) {
    this.millis = millis;
    askedMillis = millis.getAsLong() - PERIOD_MILLIS;
  }

  /** Calls if that is due, and returns the last call's wait, or the present one's if longer. */
  public synchronized Wait poll(PeerLink link) {
    long nowMillis = millis.getAsLong();
    if (link.connection() != null) {
      allowanceMillis = 0;
    }
    if (!out && nowMillis - askedMillis >= PERIOD_MILLIS) {
      askedMillis = unanswered ? askedMillis : nowMillis;
      deliveredBytes = sentBytes == 0 ? link.sentBytes() : deliveredBytes;
      sentBytes = link.sentBytes();
      out = true;
      unanswered = true;
      link.call(
          Kind.KIND_ECHO,
          ByteString.EMPTY,
          PeerTimings.CALL_TIMEOUT,
          new ReplyHandler(_ -> answered(), _ -> failed()));
    }
    return unanswered ? last.longer(present()) : last;
  }

  private Wait present() {
    return new Wait(
        Math.max(0, millis.getAsLong() - askedMillis - allowanceMillis),
        Math.max(0, sentBytes - deliveredBytes));
  }

  private synchronized void answered() {
    last = present();
    deliveredBytes = sentBytes;
    out = false;
    unanswered = false;
  }

  private synchronized void failed() {
    out = false;
  }
}
