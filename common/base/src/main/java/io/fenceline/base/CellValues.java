package io.fenceline.base;

/**
 * What a cell of the epoch table holds, in the ledger, the feed and a host's memory alike.
 *
 * <p>A value is a <em>count</em> of revokes, and the <em>turns</em> that holds have taken since the
 * last revoke. The turns are odd while the cell is held. Values are ordered by count and then by
 * turns, and in that order a cell only rises, so news of it may come late, twice or out of order.
 *
 * <p>With no turns, the value is the count itself. Otherwise it is <em>marked</em> by bit 30, with
 * the turns in the next 12 bits and the count in the lowest 18. A reader that knows only counts
 * takes a marked value for damage, and so allows nothing and calls nothing revoked.
 */
public final class CellValues {
  private static final int MARK = 1 << 30;
  private static final int COUNT_BITS = 18;
  private static final int TURN = 1 << COUNT_BITS;

  public static final int MAX_TURNS = MARK / TURN - 1;

  /** How often a cell can be held and freed between two revokes. */
  public static final int MAX_HOLDS = MAX_TURNS / 2;

  /** A cell with a higher count cannot be held. */
  public static final int MAX_COUNT_HELD = TURN - 1;

  private CellValues() {}

  public static int count(int value) {
    return value < MARK + TURN ? value : value & (TURN - 1);
  }

  public static int turns(int value) {
    return value < MARK ? 0 : (value - MARK) >> COUNT_BITS;
  }

  public static boolean isHeld(int value) {
    return value >= MARK && (value & TURN) != 0;
  }

  /** Whether it is held, or has room for one more hold and its lift. */
  public static boolean canBeHeld(int value) {
    return count(value) <= MAX_COUNT_HELD && turns(value) < 2 * MAX_HOLDS;
  }

  /** Whether it has room for a hold, if need be for a last one that can never be lifted. */
  public static boolean canBeHeldForGood(int value) {
    return count(value) <= MAX_COUNT_HELD;
  }

  /** Whether it has that last hold, which only a revoke ends. */
  public static boolean isHeldForGood(int value) {
    return turns(value) == MAX_TURNS;
  }

  /** The value once it is held. Only if it {@link #canBeHeldForGood}. */
  public static int held(int value) {
    return value | MARK | TURN;
  }

  /** The value once it is not held. */
  public static int freed(int value) {
    return isHeld(value) ? value + TURN : value;
  }

  /** The same count, which must be one that can be held, with these turns, which are not 0. */
  static int withTurns(int value, int turns) {
    return MARK | turns * TURN | count(value);
  }

  /** The later of two values of one cell. */
  public static int later(int one, int other) {
    int byCount = Integer.compare(count(one), count(other));
    return byCount > 0 || (byCount == 0 && turns(one) > turns(other)) ? one : other;
  }
}
