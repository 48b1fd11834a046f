package io.fenceline.encryption;

import io.fenceline.base.Ticket;
import io.fenceline.data.Ticketed;
import io.fenceline.encryption.Unopened.Reason;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import java.util.List;
import java.util.Optional;

/**
 * Encrypts values under their tickets, and opens them only while those are current. The store in
 * between holds nothing readable. No method makes a network call, and any number of threads may
 * share one.
 *
 * <p>A context, such as the row's key, ties a value to its place. It is not stored, and the value
 * opens only with the same one.
 */
public final class EncryptedValues {
  private final Guard guard;
  private final KeyRing ring;

  public EncryptedValues(Guard guard, KeyRing ring) {
    this.guard = guard;
    this.ring = ring;
  }

  /**
   * Binds the value to its {@link Ticketed#ticketsToStore}. Writing the result is still an effect,
   * so it has all of the value's tickets.
   *
   * @throws IllegalStateException if the ring has no key
   */
  public Ticketed<byte[]> encrypt(Ticketed<byte[]> value, byte[] context) throws Refused {
    guard.check(value.tickets());
    byte[] stored = Envelope.encrypt(ring, value.ticketsToStore(), value.uncheckedValue(), context);
    return Ticketed.of(value.tickets(), stored).withReaders(value.readers()).checkedBy(guard);
  }

  /** Opens a value for this component itself. Handing the result over is still an effect. */
  public Ticketed<byte[]> open(byte[] stored, byte[] context) throws Unopened {
    // First, since tickets that are not authentic must never make a caller drop the value.
    Ticketed<byte[]> value = Envelope.decrypt(ring, stored, context);
    List<Ticket> own = value.tickets();
    try {
      guard.check(own);
    } catch (Refused refused) {
      // A revoke is final, so it is told even without a lease.
      int index = guard.findRevoked(own).nextSetBit(0);
      throw unopened(index < 0 ? refused : Refused.revoked(own.get(index)), Reason.REVOKED, own);
    } catch (IllegalArgumentException bad) {
      // A host with no lease may have yet to follow its cluster through a recovery.
      if (!guard.hasLease() || own.stream().noneMatch(guard::isForeign)) {
        throw unopened(Refused.leaseExpired(String.valueOf(bad.getMessage())), Reason.REVOKED, own);
      }
      throw new Unopened(Reason.FOREIGN, "its ticket is from another cluster", own, null);
    }
    return value.checkedBy(guard);
  }

  /**
   * Opens a value for an app. The result also stops with the reader's ticket.
   *
   * @param reader the ticket of the reading app's grant for this patient
   */
  public Ticketed<byte[]> open(byte[] stored, byte[] context, Ticket reader) throws Unopened {
    try {
      guard.check(List.of(reader));
    } catch (Refused refused) {
      throw unopened(refused, Reason.READER_REFUSED, List.of());
    }
    Ticketed<byte[]> value = open(stored, context);
    return value.tickets().contains(reader)
        ? value
        : value.and(reader).withReaders(List.of(reader));
  }

  /**
   * The same value under the ring's newest key, or nothing if it has that key already. Writing it
   * is an effect, and must replace only the version that was given here.
   */
  public Optional<Ticketed<byte[]>> rewrite(byte[] stored, byte[] context) throws Unopened {
    if (Envelope.keyOf(stored) == ring.newest().id()) {
      return Optional.empty();
    }
    Ticketed<byte[]> value = open(stored, context);
    byte[] fresh = Envelope.encrypt(ring, value.tickets(), value.uncheckedValue(), context);
    return Optional.of(Ticketed.of(value.tickets(), fresh).checkedBy(guard));
  }

  /** Whether the value is authentic and revoked, and so may be deleted. It needs no lease. */
  public boolean isRevoked(byte[] stored, byte[] context) {
    try {
      return Envelope.decrypt(ring, stored, context).isKnownRevoked(guard);
    } catch (Unopened unproved) {
      return false;
    }
  }

  /** Begins a count of the keys that one store needs. */
  public KeyCensus census() {
    return new KeyCensus(ring.all().stream().map(KeyRing.Key::id).toList());
  }

  /**
   * The id of the key that a value names, for a store that refuses {@link KeyCensus#olderKeys}.
   *
   * @throws IllegalArgumentException if it is no encrypted value, or one of a later release
   */
  public static long keyOf(byte[] stored) {
    try {
      return Envelope.keyOf(stored);
    } catch (Unopened namesNoKey) {
      throw new IllegalArgumentException(namesNoKey.getMessage(), namesNoKey);
    }
  }

  /**
   * For a writer whose store has refused this key. If it returns, encrypt the value again.
   *
   * @throws IllegalStateException if new values still get that key
   */
  public void requireKeyOtherThan(long retired) {
    if (ring.newest().id() == retired) {
      throw new IllegalStateException(
          "a census has retired the key %016x, which may be destroyed. Bring %s up to date."
              .formatted(retired, ring));
    }
  }

  private static Unopened unopened(Refused why, Reason ifRevoked, List<Ticket> own) {
    Reason reason = why.reason() == Refused.Reason.REVOKED ? ifRevoked : Reason.LEASE_EXPIRED;
    return new Unopened(reason, String.valueOf(why.getMessage()), own, why);
  }
}
