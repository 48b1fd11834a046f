package io.fenceline.encryption;

import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.spi.Prerequisite;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A value that has been encrypted and not yet stored. Its write needs its tickets, and its key's
 * grant too, so that it cannot land after the count on which that key is destroyed.
 */
public final class Encrypted {
  private final List<Ticket> tickets;
  private final byte[] stored;
  private final @Nullable Prerequisite keysGrant;

  Encrypted(List<Ticket> tickets, byte[] stored, @Nullable Prerequisite keysGrant) {
    this.tickets = tickets;
    this.stored = stored;
    this.keysGrant = keysGrant;
  }

  /**
   * Hands the bytes over in a direct effect. The store must have them when it returns, or else by a
   * guarded commit inside the current permit or unit of work.
   */
  public <X extends Exception> void use(Guard guard, Guard.HandOver<? super byte[], X> write)
      throws Refused, X {
    try (Permit.Scope needingKey = keysGrant == null ? null : keysGrant.requireHere()) {
      guard.<X>run(tickets, EffectOptions.DEFAULT, permit -> write.accept(forCurrentWork()));
    }
  }

  /**
   * The bytes, for a later effect inside the current permit or unit of work, such as its commit.
   * Each such effect needs the key's grant from now on.
   */
  public byte[] forCurrentWork() {
    if (keysGrant != null) {
      keysGrant.requireOfCurrentWork();
    }
    return stored;
  }

  /**
   * For a destination that checks the {@link #tickets} itself, inside {@link
   * EncryptedValues#needingKeysOf}.
   */
  public byte[] uncheckedValue() {
    return stored;
  }

  public List<Ticket> tickets() {
    return tickets;
  }
}
