/*
 * The time by which a leader decides, on three nodes of which at most one has a wrong clock and at
 * most one other than the leader is away. Clocks are given by their errors, so the true time is 0.
 * The leader keeps the span of the clocks that it last could not rule out, and loses it in a reboot.
 *
 * The claims: the true time is within that span, so no end is revoked early or stopped late. And
 * the span is one time if the leader has heard all three since it last rebooted.
 * verification/models/check runs each line below.
 *
 * holds:
 * fails: -DLEADER_BREAKS_TIES
 * fails: -DKEEP_ONLY_THE_EARLIER
 * fails: -DNO_MEMORY
 * fails: -DCOVER_EVERY_CLOCK
 */
#define MAX(a, b) (a > b -> a : b)
#define MIN(a, b) (a < b -> a : b)
#define KEPT(clock) (low <= clock && clock <= high)
#define UNKNOWN 9

/* The leader's clock, and the other two. */
short own, second, third;
bool away, informed;
short low = -UNKNOWN, high = UNKNOWN;

inline step(clock, one, other) {
  if
  :: clock = 0
  :: one == 0 && other == 0 ->
     if
     :: clock = -2
     :: clock = -1
     :: clock = 1
     :: clock = 2
     fi
  fi
}

inline decide() {
  short early = MIN(own, second);
  short late = MAX(own, second);
  if
  :: !away ->
#ifdef COVER_EVERY_CLOCK
     low = MIN(early, third); high = MAX(late, third);
#else
     low = MAX(early, MIN(late, third)); high = low;
#endif
     informed = true
  :: else ->
#ifdef NO_MEMORY
     low = -UNKNOWN; high = UNKNOWN;
#endif
     if
     :: KEPT(early) && !KEPT(late) -> low = early; high = early
     :: KEPT(late) && !KEPT(early) -> low = late; high = late
     :: else ->
#ifdef LEADER_BREAKS_TIES
        low = own; high = own
#else
        low = early; high = late
#endif
     fi
  fi;
  assert(low <= 0 && 0 <= high);
  assert(!informed || low == high);
#ifdef KEEP_ONLY_THE_EARLIER
  high = low
#else
  skip
#endif
}

active proctype world() {
  do
  :: atomic { step(own, second, third) }
  :: atomic { step(second, own, third) }
  :: atomic { step(third, own, second) }
  :: away = !away
  :: atomic { low = -UNKNOWN; high = UNKNOWN; informed = false }
  :: atomic { decide() }
  od
}
