package io.fenceline.history;

import io.fenceline.receipt.Moment;
import io.fenceline.receipt.Revoke;
import io.fenceline.receipt.Target;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Consecutive revokes of one request, which have consecutive leaves. */
record Chunk(long firstLeaf, List<Revoke> revokes) {
  /** Enough to share out the request's own fields, and few enough to read for a single revoke. */
  static final int MAX_REVOKES = 64;

  static Chunk unpack(long last, Unpacker in, Founding founding) {
    long firstLeaf = last + in.number();
    String requester = in.text();
    Moment requested = in.moment(0);
    Moment accepted = in.moment(Moment.micros(requested.earliest()));
    long version = in.number();
    AtomicLong next = new AtomicLong(last - in.number());
    return new Chunk(
        firstLeaf,
        in.list(() -> {
          Target target = new Target(in.text(), in.text(), in.text());
          int epoch = in.integer();
          long effect = in.number();
          return new Revoke(
              founding.cluster(),
              next.getAndIncrement(),
              target,
              epoch,
              effect % 2 == 1,
              effect < 2 ? null : Integer.valueOf((int) (effect / 2 - 1)),
              requester,
              requested,
              accepted,
              founding.boundMillis(),
              version);
        }));
  }

  byte[] pack() {
    Revoke shared = revokes.getFirst();
    Packer out = new Packer().number(firstLeaf - last()).text(shared.requester());
    out.moment(shared.requested(), 0)
        .moment(shared.accepted(), Moment.micros(shared.requested().earliest()));
    out.number(shared.registryVersion()).number(last() - first());
    return out.list(
            revokes,
            r ->
                out.text(r.target().patient())
                    .text(r.target().app())
                    .text(r.target().scope())
                    .number(r.epoch())
                    .number(effect(r)))
        .finish();
  }

  /** {@code known} and {@code ended} in one number, which is 0 or 1 in format 1. */
  private static long effect(Revoke revoke) {
    return (revoke.ended() == null ? 0 : 2L * (revoke.ended() + 1)) + (revoke.known() ? 1 : 0);
  }

  long first() {
    return revokes.getFirst().id();
  }

  long last() {
    return revokes.getLast().id();
  }

  Revoke revoke(long position) {
    return revokes.get((int) (position - first()));
  }

  long leaf(long position) {
    return firstLeaf + position - first();
  }
}
