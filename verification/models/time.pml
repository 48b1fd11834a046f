/*
 * The log's time, while the wall clocks step and the log is off, with or without a reboot. A member
 * may have stayed up. A tick is two units of time, in which a boot clock counts from one to three.
 * There is no tolerance, so every span here stands for one that is too long to be borne out.
 *
 * The claims: the time by which ends are revoked is never after the true time. The time by which
 * they are held is never before it, unless an unmeasured outage ended with the clocks behind.
 * verification/models/check runs each line below.
 *
 * holds:
 * fails: -DBELIEVE_AN_OUTAGE
 * fails: -DBELIEVE_A_STEP
 * fails: -DBELIEVE_A_MATCH_AHEAD
 * fails: -DBELIEVE_A_MATCH_BEHIND
 * fails: -DONE_TIME
 * fails: -DSTEP_LOWERS_MOST
 * fails: -DCONFIRM_UNCHECKED
 */
#define MAX(a, b) (a > b -> a : b)
#define MIN(a, b) (a < b -> a : b)

short time, error;

/* As committed. */
short wall, least, most;

/* The time since then on the leader's boot clock, and whether it has rebooted. */
short elapsed;
bool rebooted, blind;

/* A member's own lower bound, or -1. */
short member = 0;

inline commit() {
  short seen = time + error - wall;
  wall = time + error;
  if
  :: !rebooted ->
#ifdef BELIEVE_A_STEP
     least = least + seen;
#elif defined(BELIEVE_A_MATCH_AHEAD)
     least = least + (seen == elapsed -> seen : elapsed * 2 / 3);
#else
     least = least + elapsed * 2 / 3;
#endif
#ifdef STEP_LOWERS_MOST
     most = most + MIN(seen, elapsed * 2)
#elif defined(BELIEVE_A_MATCH_BEHIND)
     most = most + (seen == elapsed -> seen : elapsed * 2)
#else
     most = most + elapsed * 2
#endif
  :: else ->
     blind = blind || error < 0;
#ifdef BELIEVE_AN_OUTAGE
     least = least + MAX(seen, 0);
#endif
#ifndef ONE_TIME
     most = MAX(most + MAX(seen, 0), wall)
#endif
  fi;
  if
  :: least = MAX(least, member); most = MAX(most, least)
  :: skip
  fi;
  member = MAX(member, least);
  elapsed = 0;
  rebooted = false;
  assert(MIN(least, wall) <= time);
  assert(blind || MAX(most, wall) >= time)
}

active proctype world() {
  byte turns;
  do
  :: turns < 9 -> atomic {
       turns++;
       if
       :: time = time + 2;
          if
          :: elapsed++
          :: elapsed = elapsed + 2
          :: elapsed = elapsed + 3
          fi;
          if
          :: member >= 0 -> member = member + 2
          :: skip
          fi
       :: error = -2
       :: error = 0
       :: error = 2
       :: rebooted = true
       :: member = -1
       :: commit()
#ifndef CONFIRM_UNCHECKED
       :: error == 0 ->
#else
       :: true ->
#endif
          wall = time + error; least = wall; most = wall; member = -1;
          elapsed = 0; rebooted = false; blind = false
       fi
     }
  :: break
  od
}
