/*
 * A portal looks a grant up at any time, and the patient consents then. Its request is delayed, and
 * sent twice. Meanwhile a withdrawal is held, and its hold may be lifted or become a revoke. Others
 * may revoke too. The request names the lookup's epoch, and the hold if the lookup showed it.
 *
 * The claims: no request undoes a revoke or a standing withdrawal that came after its lookup, and
 * any other is granted. verification/models/check runs each line below.
 *
 * holds:
 * fails: -DHOLD_FROM_THE_ANSWER
 * fails: -DCOUNT_A_LIFT
 * fails: -DEPOCH_ALONE
 */

mtype = { NONE, OPEN, LIFTED, REVOKED };

mtype hold = NONE;
byte epoch, others;

/* What the lookup showed. */
bool looked, sawHold;
byte sawEpoch, sawOthers;

#if defined(HOLD_FROM_THE_ANSWER)
#define NAMES_HOLD true
#elif defined(EPOCH_ALONE)
#define NAMES_HOLD false
#else
#define NAMES_HOLD sawHold
#endif

#ifdef COUNT_A_LIFT
#define COUNTS (hold == REVOKED || hold == LIFTED)
#else
#define COUNTS (hold == REVOKED)
#endif

mtype holdAtLookup;

#define OVERTAKEN \
  (others != sawOthers || (holdAtLookup == NONE && (hold == OPEN || hold == REVOKED)))

active proctype world() {
  do
  :: d_step { hold == NONE -> hold = OPEN }
  :: d_step { hold == OPEN -> hold = LIFTED }
  :: d_step { hold == OPEN -> hold = REVOKED; epoch++ }
  :: d_step { others < 2 -> others++; epoch++ }
  :: d_step {
      !looked ->
      looked = true; sawEpoch = epoch; sawOthers = others; holdAtLookup = hold; sawHold = hold == OPEN
    }
  :: looked -> break
  od
}

active [2] proctype request() {
  bool due, granted;
  byte expected;
  looked;
  due = NAMES_HOLD && hold == OPEN && epoch == sawEpoch;
  d_step {
    if
    :: due && hold == OPEN -> hold = REVOKED; epoch++
    :: else
    fi;
    expected = sawEpoch + (NAMES_HOLD && COUNTS -> 1 : 0)
  }
  d_step {
    granted = epoch == expected && hold != OPEN;
    assert(!granted || !OVERTAKEN);
    assert(granted || OVERTAKEN || holdAtLookup == NONE)
  }
}
