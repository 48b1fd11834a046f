/*
 * A node that is resumed from an image, which holds its disk and its restart mark. n2 last saw n1 and is then cut
 * off. n1 may accept a revoke with n3 after the image was taken. n3 dies, and n1 meets n2 again.
 *
 * The claims: n1 does not vote without a revoke that it accepted, and a node whose machine has run all along keeps its
 * mark, however long its process was paused or down. A tick is 1 s, in tenths on clocks that drift by a tenth.
 * verification/models/check runs each line below.
 *
 * The guest's clock goes back with the image, which is at least 9 s old. n2 says how long ago it saw n1.
 * holds:
 * fails: -DNO_CLOCK_CHECK
 * fails: -DNO_DRIFT_ALLOWANCE -DTICKS=30
 * The time for which the process ran cannot tell an image from a pause or a restart.
 * fails: -DPROCESS_TIME
 * The limits: a younger image, one whose age the drift can explain, and a clock that is moved on.
 * fails: -DAGE=5
 * fails: -DTICKS=30
 * fails: -DCLOCK_MOVED_ON
 * A process that starts on the image waits for the hosts, of which one has heard of the revoke.
 * holds: -DCLOCK_MOVED_ON -DHOST
 * fails: -DCLOCK_MOVED_ON -DHOST -DNO_WAIT
 */

#ifndef TICKS
#define TICKS 14
#endif
#ifndef AGE
#define AGE 9
#endif
#define SLACK 50

short ran, age;      /* since the sighting, on the clocks of n1 and n2 */
short image_ran;
byte ticks, image_ticks;
bool imaged, accepted, resumed, has_revoke, heard, voided;

inline drift(clock) {
  if :: clock = clock + 9 :: clock = clock + 11 fi
}

active proctype Run() {
  do
  :: atomic { ticks < TICKS -> ticks++; drift(age); drift(ran) }
#ifdef PROCESS_TIME
  :: atomic { ticks < TICKS -> ticks++; drift(age) }
#endif
#ifndef NO_DRIFT_ALLOWANCE
  :: atomic { !imaged -> imaged = true; image_ran = ran; image_ticks = ticks }
#endif
  :: atomic { imaged && !accepted && !resumed -> accepted = true; has_revoke = true }
  :: atomic {
       imaged && !resumed && ticks - image_ticks >= AGE ->
       resumed = true; has_revoke = false;
#ifndef CLOCK_MOVED_ON
       ran = image_ran
#endif
     }
  :: break
  od;

#if defined(NO_DRIFT_ALLOWANCE)
  voided = age - ran > SLACK;
#elif !defined(NO_CLOCK_CHECK)
  voided = age * 90 - ran * 110 > SLACK * 99; /* age / 1.1 - ran / 0.9 > SLACK */
#endif
  assert(resumed || !voided);

#ifdef HOST
  if
  :: heard = accepted
#ifdef NO_WAIT
  :: skip
#endif
  fi;
#endif
  if
  :: voided || (heard && !has_revoke)
  :: else -> assert(has_revoke == accepted)
  fi
}
