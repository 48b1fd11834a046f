package io.fenceline.base;

import java.util.List;

/**
 * Tells the tickets that a cluster issued from all others. The table cannot: a revoked grant's next
 * stamp is there from the moment of the revoke, whether or not it is ever granted. So the log mixes
 * a keyed tag of the other fields into the high half of each ticket's cluster.
 *
 * @param untaggedBelow in a cluster that release 0.1.0 founded, lower stamps have no tag, as in its
 *     stored tickets. Any later revoke takes a grant's stamp to this or higher. Otherwise 0.
 * @param untaggedThrough the position after which no stamp has changed and stayed below that
 * @param earlier what remains of each log that this one was recovered from, by {@linkplain
 *     CarriedCells generation}
 */
public record TicketTags(
    long cluster,
    long key0,
    long key1,
    int untaggedBelow,
    long untaggedThrough,
    List<Earlier> earlier) {
  private static final int MESSAGE_BYTES = 3 * Integer.BYTES;

  /** A lost log's tags, and the grants, apps and position of the state that was recovered. */
  public record Earlier(TicketTags tags, int grants, int apps, long position) {}

  /** Of a cluster that has never been recovered. */
  public TicketTags(long cluster, long key0, long key1, int untaggedBelow, long untaggedThrough) {
    this(cluster, key0, key1, untaggedBelow, untaggedThrough, List.of());
  }

  /** The tags of a live grant that has these cells. A carried grant keeps its old ticket. */
  public TicketTags forCells(int ofGrant, int ofApp) {
    int generation = generationOfCells(ofGrant, ofApp);
    return generation == earlier.size() ? this : earlier.get(generation).tags();
  }

  /** The earliest generation whose tickets both cells let pass. */
  public int generationOfCells(int ofGrant, int ofApp) {
    int present = earlier.size();
    return Math.max(
        CarriedCells.generation(ofGrant, present), CarriedCells.generation(ofApp, present));
  }

  public Ticket issue(int grant, int app, int stamp) {
    return new Ticket(tagged(grant, app, stamp), grant, app, stamp);
  }

  /** False if the log never issued it. */
  public boolean fits(Ticket ticket) {
    return ticket.cluster() == tagged(ticket.grant(), ticket.app(), ticket.stamp());
  }

  /** Leaves the key out. */
  @Override
  public String toString() {
    return "the ticket tags of cluster %016x".formatted(cluster);
  }

  private long tagged(int grant, int app, int stamp) {
    if (stamp < untaggedBelow) {
      return cluster;
    }
    return cluster ^ (sipHash((long) app << 32 | grant, (long) MESSAGE_BYTES << 56 | stamp) << 32);
  }

  /** SipHash-2-4 of two blocks. Every check runs it, so it must allocate nothing. */
  private long sipHash(long first, long last) {
    long v0 = key0 ^ 0x736f6d6570736575L;
    long v1 = key1 ^ 0x646f72616e646f6dL;
    long v2 = key0 ^ 0x6c7967656e657261L;
    long v3 = key1 ^ 0x7465646279746573L ^ first;
    for (int round = 0; round < 8; round++) {
      if (round == 2) {
        v0 ^= first;
        v3 ^= last;
      } else if (round == 4) {
        v0 ^= last;
        v2 ^= 0xff;
      }
      v0 += v1;
      v2 += v3;
      v1 = Long.rotateLeft(v1, 13) ^ v0;
      v3 = Long.rotateLeft(v3, 16) ^ v2;
      v0 = Long.rotateLeft(v0, 32) + v3;
      v2 += v1;
      v1 = Long.rotateLeft(v1, 17) ^ v2;
      v3 = Long.rotateLeft(v3, 21) ^ v0;
      v2 = Long.rotateLeft(v2, 32);
    }
    return v0 ^ v1 ^ v2 ^ v3;
  }
}
