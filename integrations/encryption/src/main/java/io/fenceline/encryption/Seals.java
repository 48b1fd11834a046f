package io.fenceline.encryption;

import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.guard.spi.Prerequisite;
import java.util.List;

/**
 * Hides bytes that an integration must keep on another store's behalf, and that are readable there.
 * They are under no ticket, so whoever unseals them checks them as it would the original. An
 * application wants {@link EncryptedValues}, and neither class opens the other's values.
 */
public final class Seals {
  private final Guard guard;
  private final KeyRing ring;

  public Seals(Guard guard, KeyRing ring) {
    this.guard = guard;
    this.ring = ring;
  }

  /** Throws an {@link IllegalStateException} if the ring has no key. */
  public void requireKey() {
    var unused = ring.newest();
  }

  /** Encrypts with the ring's newest key. A census counts the result as it does any value. */
  public byte[] seal(byte[] plain, byte[] context) {
    return Envelope.encrypt(ring.newest(), List.of(), plain, context);
  }

  /** Whether its key may still be written under. Ask inside a permit that any revoke aborts. */
  public boolean mayBeStored(byte[] sealed) {
    KeyRing.Key key;
    try {
      key = ring.find(Envelope.keyOf(sealed));
    } catch (Unopened namesNoKey) {
      return false;
    }
    return key != null && (key.grant() == null || isCurrent(key.grant()));
  }

  private boolean isCurrent(Prerequisite grant) {
    try {
      if (!guard.isForeign(grant.ticket())) {
        guard.check(List.of(grant.ticket()));
        return true;
      }
    } catch (Refused retired) {
      return false;
    }
    return false;
  }

  public byte[] unseal(byte[] sealed, byte[] context) throws Unopened {
    return Envelope.unseal(ring, sealed, context);
  }
}
