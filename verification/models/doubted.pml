/*
 * A mass of ends that come while the time is in doubt. An entry makes the hold of the first stored end, and may
 * announce the others: their cells are held at once, and a mark says how far that went. At any time an operator may hold
 * a grant and lift that hold, its whole app may be revoked, and the doubt may end, after which the log's holds are lifted
 * and their ends are stored again.
 *
 * The claims: the cell of a live grant is held if a renewal would count its end as fed, and no cell stays held with no
 * hold that could free it. verification/models/check runs each line below.
 *
 * holds:
 * fails: -DLIFT_FREES
 * fails: -DSETTLES_EARLY
 * fails: -DSKIPS_ENDED
 * fails: -DKEEPS_MARK
 */

#define ENDS 3
#define BIT(n) (1 << (n))
#define BELOW(n) (BIT(n) - 1)

/* A bit for each grant: its end is stored; it is live; its cell is held; the log holds it; an operator holds it. */
byte stored = BELOW(ENDS), live = BELOW(ENDS), cell, logs, operators;
byte mark;
bool doubt = true;

#define AWAITS(g) ((stored & BELOW(mark) & BIT(g)) != 0)

inline update(g) {
  if
#ifdef LIFT_FREES
  :: ((logs | operators) & BIT(g)) != 0 -> cell = cell | BIT(g)
#else
  :: ((logs | operators) & BIT(g)) != 0 || (AWAITS(g) && (live & cell & BIT(g)) != 0) -> cell = cell | BIT(g)
#endif
  :: else -> cell = cell & ~BIT(g)
  fi
}

active proctype Log() {
  byte g;
  do
  :: atomic {
      stored != 0 && (doubt || mark > 0) ->
      do :: (stored & BIT(g)) == 0 -> g++ :: else -> break od;
      if
#ifdef SKIPS_ENDED
      :: (live & BIT(g)) != 0 ->
#else
      :: (live & BIT(g)) != 0 || (AWAITS(g) && (cell & BIT(g)) != 0) ->
#endif
        if
        :: mark < ENDS -> mark++; cell = cell | (stored & live & BELOW(mark))
        :: mark < ENDS -> mark = ENDS; cell = cell | (stored & live)
        :: skip
        fi;
        logs = logs | BIT(g);
        update(g)
      :: else
      fi;
      stored = stored & ~BIT(g);
#ifndef KEEPS_MARK
      if :: (stored & BELOW(mark)) == 0 -> mark = 0 :: else fi;
#endif
      g = 0
    }
  :: atomic { select(g : 0 .. ENDS - 1); operators = operators ^ BIT(g); update(g); g = 0 }
  :: live = 0
  :: doubt = !doubt
  :: atomic {
#ifdef SETTLES_EARLY
      !doubt ->
#else
      !doubt && (stored & BELOW(mark)) == 0 ->
#endif
      select(g : 0 .. ENDS - 1);
      if
      :: (logs & BIT(g)) != 0 -> logs = logs & ~BIT(g); update(g); stored = stored | (live & BIT(g))
      :: else
      fi;
      g = 0
    }
  :: assert((live & stored & BELOW(mark) & ~cell) == 0)
  :: assert((cell & ~(logs | operators | (stored & BELOW(mark)))) == 0)
  od
}
