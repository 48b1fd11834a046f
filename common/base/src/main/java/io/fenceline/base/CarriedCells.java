package io.fenceline.base;

/**
 * How a cell shows that it has been <em>carried</em> through a recovery.
 *
 * <p>A log that lost its majority may have issued any ticket in the gap, so the count of a cell
 * cannot tell that log's good tickets from its lost ones. Each recovery therefore begins a
 * <em>generation</em> with a new ticket key, and each generation has a band of {@linkplain
 * CellValues turns}. A recovery leaves the cells of live grants, and of apps, in the bands of past
 * generations. A ticket works only while neither of its cells is of a later generation than its
 * key. A revoke clears the turns, and later holds start in the present band, so a cell whose count
 * has risen never passes for a carried one again.
 *
 * <p>In a carried grant's cell, turns of 1 modulo 4 are the recovery's hold, and turns of 3 modulo
 * 4 are any other. Of the recovery's, those of 5 modulo 8 say that another hold covers it too,
 * which only a further recovery asks. Every method takes the {@code present} generation, which
 * counts the recoveries. verification/models/recovery.pml checks these rules.
 */
public final class CarriedCells {
  /** Between two restores. The last band is the rest of the turns. */
  public static final int MAX_RECOVERIES = 8;

  /** In a revoke's {@code only}, this stands for the ticket of any carried grant. */
  public static final String ANY_TICKET = "recovered";

  private static final int BAND = 448;
  private static final int CYCLE = 4;
  private static final int UNCONFIRMED = 1;
  private static final int HELD = 3;

  /** The end of a band, which holds leave to later recoveries. */
  private static final int RESERVED = CYCLE * (MAX_RECOVERIES + 1);

  private CarriedCells() {}

  /** The earliest generation whose tickets the cell lets pass. */
  public static int generation(int value, int present) {
    int turns = CellValues.turns(value);
    return turns == 0 ? present : Math.min((turns - 1) / BAND, present);
  }

  public static boolean isCarried(int value, int present) {
    return generation(value, present) < present;
  }

  /** Whether a recovery holds this grant's cell. */
  public static boolean isUnconfirmed(int value, int present) {
    return isCarried(value, present) && CellValues.turns(value) % CYCLE == UNCONFIRMED;
  }

  /** Whether it is held by a recovery alone. In a full band it could not show another hold. */
  public static boolean isOnlyUnconfirmed(int value, int present) {
    return isUnconfirmed(value, present) && !showsAnotherHold(value) && hasRoom(value);
  }

  /**
   * An unconfirmed grant's cell, showing whether another hold covers it while its band has room.
   */
  public static int alsoHeld(int value, boolean held) {
    return showsAnotherHold(value) == held ? value : cycleOnIfRoom(value);
  }

  /** As {@link CellValues#canBeHeld}. A hold must not push a cell out of its band. */
  public static boolean canBeHeld(int value, int present) {
    return CellValues.canBeHeld(value)
        && (hasRoom(value) || CellValues.isHeld(value) || !isCarried(value, present));
  }

  /** As {@link CellValues#canBeHeldForGood}. A last hold takes a cycle of the band's end. */
  public static boolean canBeHeldForGood(int value, int present) {
    return CellValues.canBeHeldForGood(value)
        && (!isCarried(value, present) || CellValues.turns(value) % BAND != 0);
  }

  /**
   * As {@link CellValues#isHeldForGood}. A carried cell's hold is its last if a lift would leave no
   * room for one more hold and for each recovery that may still come.
   */
  public static boolean isHeldForGood(int value, int present) {
    int inBand = CellValues.turns(value) % BAND;
    int needed = CYCLE * (1 + MAX_RECOVERIES - present);
    return isCarried(value, present)
        ? inBand % CYCLE == HELD && inBand + 1 + needed > BAND
        : CellValues.isHeldForGood(value);
  }

  /** As {@link CellValues#held}. */
  public static int held(int value, int present) {
    if (CellValues.turns(value) == 0) {
      return CellValues.withTurns(value, BAND * present + 1);
    }
    return isCarried(value, present) && !CellValues.isHeld(value)
        ? advanced(value, HELD)
        : CellValues.held(value);
  }

  /** Whether the recovery that ends the present generation can leave the cell in its own band. */
  public static boolean canBeCarried(int value, int present) {
    return CellValues.canBeHeld(value)
        && generation(unconfirmed(value, present), present + 1) == generation(value, present);
  }

  /**
   * A cell of the present generation that has outrun its band, put back at that band's start. Any
   * other stays as it is. This lowers the cell, so it is only for a state that no host follows yet.
   */
  public static int backInBand(int value, int present) {
    return CellValues.turns(value) == 0 || isCarried(value, present) || canBeCarried(value, present)
        ? value
        : CellValues.withTurns(value, BAND * present + (CellValues.isHeld(value) ? 1 : 2));
  }

  /** A live grant's cell after that recovery. Only if it {@link #canBeCarried}. */
  public static int unconfirmed(int value, int present) {
    int cell = CellValues.turns(value) == 0 ? held(value, present) : advanced(value, UNCONFIRMED);
    return alsoHeld(cell, false);
  }

  /** Any other grant's cell after that recovery. It stays held only by an ordinary hold. */
  public static int leftBehind(int value, int present) {
    boolean held = CellValues.isHeld(value) && !isUnconfirmed(value, present);
    return isCarried(value, present + 1)
        ? CellValues.withTurns(value, BAND * (present + 1) + (held ? 1 : 2))
        : value;
  }

  /** Whether the present band has room for {@link #markedAsRevoked}. */
  public static boolean canBeMarkedAsRevoked(int value, int present) {
    return CellValues.canBeHeld(value) && CellValues.turns(value) < BAND * (present + 1) - RESERVED;
  }

  /**
   * An app's cell after a revoke that must leave its count alone. It is free, and has more turns
   * than any recovery gives it, so that a host's table still shows the revoke.
   */
  public static int markedAsRevoked(int value, int present) {
    int turns = CellValues.turns(CellValues.freed(value));
    return CellValues.withTurns(value, Math.max(turns, BAND * present + 2) + 2);
  }

  private static boolean hasRoom(int value) {
    return (CellValues.turns(value) - 1) % BAND < BAND - RESERVED;
  }

  private static boolean showsAnotherHold(int value) {
    return CellValues.turns(value) % (2 * CYCLE) == CYCLE + UNCONFIRMED;
  }

  private static int cycleOnIfRoom(int value) {
    int turns = CellValues.turns(value) + CYCLE;
    return hasRoom(value) && turns < CellValues.MAX_TURNS
        ? CellValues.withTurns(value, turns)
        : value;
  }

  private static int advanced(int value, int phase) {
    int turns = CellValues.turns(value);
    int next = turns + Math.floorMod(phase - turns, CYCLE);
    return CellValues.withTurns(value, Math.min(next, CellValues.MAX_TURNS));
  }
}
