/*
 * Holds of one grant. The log takes holds, lifts of any hold at any time and any number of times,
 * revokes, and grants. It may also announce the grant's end ahead of its revoke. A host hears each
 * value of the cell late, twice or out of order, as feeds and parts of a table from several nodes
 * bring them. It has a position once it has heard everything up to there.
 *
 * The claims, for each ticket that was issued: the host does not allow it while it has the position
 * of a hold that is still open, or of a revoke or an announcement that ended it. It calls the ticket
 * revoked only if it has ended. A host that has heard everything allows it if nothing forbids that.
 * lease.pml checks that a host has a position by the deadline, or else allows nothing.
 *
 * An agent of an older release is fed too, until the fleet is declared upgraded. It must never be
 * fed a hold, which it would take for a revoke, and must have no lease while one is open.
 * verification/models/check runs each line below.
 *
 * holds:
 * fails: -DFLAG_FOR_TURNS
 * fails: -DTURNS_BEFORE_COUNT
 * fails: -DANY_LIFT_FREES
 * fails: -DLIFT_NAMES_NO_HOLD
 * fails: -DGRANT_WHILE_HELD
 * fails: -DNO_FENCE_WAIT
 * fails: -DFEED_OLD_AGENT
 */

#define POSITIONS 6
#define HOLDS 3
#define FENCE_WAIT 2

mtype = { OFF, WAITING, ON };

/* The ledger. Bit i of recorded stands for hold i, and bit s of issued for the ticket with stamp s. */
byte count, turns, position, placed, recorded;
byte issued = 1;
bool live = true, announced;
mtype stage = OFF;

byte fedCount[POSITIONS + 1], fedTurns[POSITIONS + 1];
byte hostCount, hostTurns, hostPosition;

byte oldLease, waited;
bool oldIsFed = true;

/* What callers have been told: the position of each hold that nobody has lifted, and of each end. */
byte openAt[HOLDS], endedAt[POSITIONS + 1];

byte i, heard;

inline feed(newCount, newTurns) {
  position++;
  fedCount[position] = newCount;
  fedTurns[position] = newTurns;
  assert(!oldIsFed || newTurns == 0)
}

inline noteEnd() {
  endedAt[count] = (endedAt[count] == 0 -> position + 1 : endedAt[count])
}

inline lift(hold) {
  openAt[hold] = 0;
#ifdef LIFT_NAMES_NO_HOLD
  i = recorded;
#else
  i = recorded & (1 << hold);
#endif
  if
  :: i != 0 ->
    recorded = recorded - i;
#ifdef ANY_LIFT_FREES
    turns = turns + turns % 2;
#else
    turns = (recorded == 0 -> turns + turns % 2 : turns);
#endif
    feed(count, turns)
  :: else
  fi;
  i = 0
}

#define ROOM (position < POSITIONS)

#ifdef GRANT_WHILE_HELD
#define MAY_GRANT true
#else
#define MAY_GRANT (recorded == 0)
#endif

#ifdef NO_FENCE_WAIT
#define MAY_BEGIN true
#else
#define MAY_BEGIN (waited == FENCE_WAIT)
#endif

active proctype log() {
  do
  :: d_step { stage == OFF -> oldLease = FENCE_WAIT }
  :: d_step {
      stage == OFF -> stage = WAITING;
#ifndef FEED_OLD_AGENT
      oldIsFed = false
#endif
    }
  :: d_step {
      stage == WAITING && waited < FENCE_WAIT ->
      waited++;
      oldLease = (oldLease > 0 -> oldLease - 1 : 0)
    }
  :: d_step { stage == WAITING && MAY_BEGIN -> stage = ON }
  :: d_step {
      ROOM && stage == ON && placed < HOLDS ->
      assert(oldLease == 0);
      recorded = recorded | (1 << placed);
      turns = (live -> turns | 1 : turns);
      feed(count, turns);
      openAt[placed] = position;
      placed++
    }
  :: d_step { ROOM && placed > 0 -> lift(0) }
  :: d_step { ROOM && placed > 1 -> lift(1) }
  :: d_step { ROOM && placed > 2 -> lift(2) }
  :: d_step { ROOM && live && !announced -> noteEnd(); announced = true; feed(count + 1, 0) }
  :: d_step {
      ROOM -> noteEnd(); count++; turns = 0; live = false; announced = false; feed(count, turns)
    }
  :: d_step { !live && MAY_GRANT -> live = true; issued = issued | (1 << count) }
  od
}

#if defined(FLAG_FOR_TURNS)
#define IS_LATER(c, t) (c >= hostCount)
#elif defined(TURNS_BEFORE_COUNT)
#define IS_LATER(c, t) (t > hostTurns || (t == hostTurns && c > hostCount))
#else
#define IS_LATER(c, t) (c > hostCount || (c == hostCount && t > hostTurns))
#endif

active proctype host() {
  do
  :: atomic {
      do
      :: heard < position -> heard++
      :: break
      od;
      if
      :: IS_LATER(fedCount[heard], fedTurns[heard]) ->
        hostCount = fedCount[heard];
        hostTurns = fedTurns[heard]
      :: else
      fi;
      hostPosition = (heard == hostPosition + 1 -> heard : hostPosition);
      heard = 0
    }
  od
}

#define HAS(at) (at != 0 && at <= hostPosition)
#define FORBIDDEN (HAS(endedAt[i]) || HAS(openAt[0]) || HAS(openAt[1]) || HAS(openAt[2]))
#define ALLOWS (hostCount == i && hostTurns % 2 == 0)

active proctype claims() {
  do
  :: d_step {
      for (i : 0 .. POSITIONS) {
        if
        :: issued & (1 << i) ->
          assert(!(ALLOWS && FORBIDDEN));
          assert(hostCount <= i || endedAt[i] != 0);
          assert(hostPosition < position || FORBIDDEN || ALLOWS)
        :: else
        fi
      }
      i = 0
    }
  od
}
