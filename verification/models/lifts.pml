/*
 * A host catches up on a grant's cell and its app's, while a guard with an old ticket still has its
 * lease. The log has kept that ticket from working all the time, by a hold on either cell or by a
 * revoke of the grant. A packed block has only each cell's last value, in any order. A whole table
 * has the two cells in different parts, which were read at different times.
 *
 * The claim: while the lease lasts, the host's table never lets the ticket work.
 *
 * holds:
 * fails: -DLIFTS_IN_ANY_ORDER
 * fails: -DLIFT_HIDES_ITS_COUNT
 * fails: -DPART_LIFTS_UNDER_LEASE
 */

/* A value is 8 * count + turns, so that later values are larger. */
#define HELD(value) ((value) % 2 == 1)
#define LIFT(value) ((value) % 8 > 0 && !HELD(value))
#define STOPS(value) ((value) >= 8 || HELD(value))
#define RAISE(cell, value) host[cell] = (host[cell] > (value) -> host[cell] : (value))

byte ledger[2];
byte host[2];
bool leased = true;

inline change(cell) {
  if
  :: ledger[cell] % 8 < 4 && (STOPS(ledger[cell] + 1) || STOPS(ledger[1 - cell])) -> ledger[cell]++
  :: ledger[cell] < 8 -> ledger[cell] = 8 + HELD(ledger[cell])
  fi
}

inline goOn() {
  do :: change(0) :: change(1) :: break od
}

inline check() {
  assert(!leased || STOPS(host[0]) || STOPS(host[1]))
}

inline firstPass(cell) {
#if defined(LIFTS_IN_ANY_ORDER)
  RAISE(cell, ledger[cell]);
#elif defined(LIFT_HIDES_ITS_COUNT)
  RAISE(cell, (LIFT(ledger[cell]) -> 0 : ledger[cell]));
#else
  RAISE(cell, (LIFT(ledger[cell]) -> ledger[cell] / 8 * 8 : ledger[cell]));
#endif
  check()
}

inline part(cell) {
#ifndef PART_LIFTS_UNDER_LEASE
  leased = leased && !(LIFT(ledger[cell]) && HELD(host[cell]));
#endif
  RAISE(cell, ledger[cell]);
  check()
}

active proctype CatchUp() {
  bit one;
  ledger[0] = 1;
  host[0] = 1;
  if :: one = 0 :: one = 1 fi;
  goOn();
  if
  :: firstPass(one);
     firstPass(1 - one);
     RAISE(one, ledger[one]);
     check();
     RAISE(1 - one, ledger[1 - one]);
     check()
  :: part(one);
     goOn();
     part(1 - one)
  fi
}
