package io.fenceline.encryption;

import io.fenceline.base.Ticket;
import io.fenceline.data.Ticketed;
import io.fenceline.encryption.Unopened.Reason;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.spi.Prerequisite;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/**
 * Encrypts values under their tickets, and opens them only while those are current. The store in
 * between holds nothing readable. No method makes a network call, and any number of threads may
 * share one.
 *
 * <p>A context, such as the row's key, ties a value to its place. It is not stored, and the value
 * opens only with the same one.
 */
public final class EncryptedValues {
  /** Before the refusal of a key, since the caller has a lease and so would try again at once. */
  private static final long PAUSE_NANOS = 250_000_000;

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
   * @throws Refused also as lease expired, if the ring's newest key has been retired
   * @throws IllegalStateException if the ring has no key
   */
  public Encrypted encrypt(Ticketed<byte[]> value, byte[] context) throws Refused {
    guard.check(value.tickets());
    KeyRing.Key key = ring.newest();
    Prerequisite grant = key.grant();
    if (grant != null) {
      requireCurrent(grant);
    }
    byte[] stored = Envelope.encrypt(key, value.ticketsToStore(), value.uncheckedValue(), context);
    return new Encrypted(value.tickets(), stored, grant);
  }

  private void requireCurrent(Prerequisite grant) throws Refused {
    try {
      if (!guard.isForeign(grant.ticket())) {
        guard.check(List.of(grant.ticket()));
        return;
      }
    } catch (Refused refused) {
      if (refused.ticket() == null && !refused.isHeld()) {
        throw refused;
      }
    }
    ring.warnOnce(grant.refusal());
    LockSupport.parkNanos(PAUSE_NANOS);
    throw Refused.leaseExpired(grant.refusal());
  }

  /**
   * Until the scope is closed, the effects that this thread begins need the grants of these values'
   * keys. A destination that begins its own permit does so inside it.
   *
   * @throws Refused as lease expired, if the ring no longer has one of those keys
   */
  public Permit.Scope needingKeysOf(List<byte[]> stored) throws Refused {
    List<Prerequisite> grants = new ArrayList<>(1);
    for (byte[] value : stored) {
      KeyRing.Key key = ring.find(keyOf(value));
      if (key == null) {
        throw Refused.leaseExpired("the key %016x is not in %s".formatted(keyOf(value), ring));
      }
      Prerequisite grant = key.grant();
      if (grant != null && !grants.contains(grant)) {
        grants.add(grant);
      }
    }
    Deque<Permit.Scope> scopes = new ArrayDeque<>(grants.size());
    grants.forEach(grant -> scopes.push(grant.requireHere()));
    return () -> scopes.forEach(Permit.Scope::close);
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
  public Optional<Encrypted> rewrite(byte[] stored, byte[] context) throws Unopened {
    KeyRing.Key key = ring.newest();
    if (Envelope.keyOf(stored) == key.id()) {
      return Optional.empty();
    }
    Ticketed<byte[]> value = open(stored, context);
    byte[] fresh = Envelope.encrypt(key, value.tickets(), value.uncheckedValue(), context);
    return Optional.of(new Encrypted(value.tickets(), fresh, key.grant()));
  }

  /** Whether a key of the ring encrypted the value with this context. It needs no lease. */
  public boolean isAuthentic(byte[] stored, byte[] context) {
    try {
      var unused = Envelope.decrypt(ring, stored, context);
      return true;
    } catch (Unopened unproved) {
      return false;
    }
  }

  /** Whether the value is authentic and revoked, and so may be deleted. It needs no lease. */
  public boolean isRevoked(byte[] stored, byte[] context) {
    try {
      return Envelope.decrypt(ring, stored, context).isKnownRevoked(guard);
    } catch (Unopened unproved) {
      return false;
    }
  }

  /** The value's tickets, if it is authentic. It needs no lease. */
  public Optional<List<Ticket>> ticketsOf(byte[] stored, byte[] context) {
    try {
      return Optional.of(Envelope.decrypt(ring, stored, context).tickets());
    } catch (Unopened unproved) {
      return Optional.empty();
    }
  }

  /**
   * Begins a count of the keys that one store needs. If a key has been retired, it first waits
   * about 4.4 s for the last write under it, so read the store only afterwards.
   */
  public KeyCensus census() throws InterruptedException {
    return new KeyCensus(ring.retirements.await(guard, ring.all()));
  }

  private static long keyOf(byte[] stored) {
    try {
      return Envelope.keyOf(stored);
    } catch (Unopened namesNoKey) {
      throw new IllegalArgumentException(namesNoKey.getMessage(), namesNoKey);
    }
  }

  private static Unopened unopened(Refused why, Reason ifRevoked, List<Ticket> own) {
    Reason reason = why.reason() == Refused.Reason.REVOKED ? ifRevoked : Reason.LEASE_EXPIRED;
    return new Unopened(reason, String.valueOf(why.getMessage()), own, why);
  }
}
