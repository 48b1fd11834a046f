/*
 * Doubts: one cell, one guard, two revokes, and an election that may lose those not committed.
 * No effect may run under an epoch that a sealed revoke ended.
 *
 * holds: -DRULES
 * fails: -DSCAN_BEFORE_MARK
 * fails: -DLIFT_ON_TIMEOUT
 * fails: -DLIFT_ON_ANY_FEED
 */
byte proposed, committed, sealed, logStamp;
bool elected, asked[3], clear[3];
byte epoch, mark, decided;
bool shown;

active proctype leader() {
  do
  :: d_step { !elected && proposed < 2 -> proposed++ }
  :: d_step { !elected && committed < proposed -> committed++; logStamp = committed }
  :: d_step { sealed < committed && clear[sealed + 1] -> sealed++ }
  :: d_step { !elected -> elected = true; logStamp = 3 }
  od
}

inline doubt(stamp) {
  asked[stamp] = true;
  if
  :: stamp <= decided
  :: else ->
#ifdef SCAN_BEFORE_MARK
    seen = shown;
    mark = (mark > stamp -> mark : stamp);
#else
    mark = (mark > stamp -> mark : stamp);
    seen = shown;
#endif
    clear[stamp] = !seen
  fi
}

active proctype agent() {
  bool seen;
  do
  :: proposed >= 1 && !asked[1] -> doubt(1)
  :: proposed >= 2 && !asked[2] -> doubt(2)
  :: d_step {
      decided < logStamp -> epoch = committed; decided = logStamp;
#ifdef LIFT_ON_ANY_FEED
      mark = 0
#else
      mark = (mark <= decided -> 0 : mark)
#endif
    }
#ifdef LIFT_ON_TIMEOUT
  :: mark = 0
#endif
  od
}

active proctype guard() {
  byte ticket;
  do
  :: ticket < committed -> ticket++
  :: shown = true;
     if
     :: mark == 0 && epoch == ticket -> assert(sealed <= ticket)
     :: else
     fi;
     shown = false
  od
}
