/*
 * One revoke against a guard that is not asked, whose slot may be put back from an older copy.
 *
 * The guard runs two effects under the old epoch, one after the other, and may freeze anywhere. At
 * any moment all of the slot's memory, with its own count, may be copied, and later overwritten with
 * that copy. lease.pml covers what is waited out here.
 *
 * The claims: no effect lands after the agent has reported the guard as blocked, and a roll call
 * counts the guard as having acknowledged only if it has seen the revoke.
 * verification/models/check runs each line below. Each switch takes one rule out, except INEXACT:
 * that guard may stop telling the kernel of each effect, as a busy one of release 0.2.0 does.
 *
 * holds:
 * holds: -DINEXACT
 * fails: -DCOUNT_IN_MEMORY_ONLY
 * fails: -DCOUNT_AFTER_CHECK
 * fails: -DNO_READ_BACK
 * fails: -DCOMPARE_BEFORE_SCAN
 * fails: -DREPORT_IS_ROLL_CALL
 * fails: -DINEXACT -DTRUST_INEXACT_LENGTH
 * fails: -DINEXACT -DACKNOWLEDGE_WITHOUT_COUNT
 */

#define SPOILED 255
#define max(a, b) ((a) > (b) -> (a) : (b))

bool table;    /* the host's table holds the revoke */
bool reported; /* as blocked at its host */
bool seen;     /* the guard has read the table since */

/* The slot's memory, and a copy of it. */
bool entry, acknowledged, old_entry, old_acknowledged;
byte shown, old_shown;

byte length = 1; /* of the slot's file, which never falls: twice the count, and 1 if that is exact */

/* In the guard's own memory. */
byte count;
bool busy;

inline raise() {
  d_step { shown = (shown == count -> count + 1 : SPOILED); count++ }
}

inline tell(exact) {
#ifndef COUNT_IN_MEMORY_ONLY
  length = max(length, 2 * count + exact)
#else
  length = 1
#endif
}

inline publish() {
  if
  :: !busy -> tell(1)
#ifdef INEXACT
  :: !busy -> busy = true; tell(0)
  :: busy
#endif
  fi
}

active proctype Worker() {
  bool stale;
  do
  :: count < 4 ->
     raise();
     entry = true;
     raise();
#ifndef NO_READ_BACK
     if :: !entry -> shown = SPOILED :: else fi;
#endif
#ifdef COUNT_AFTER_CHECK
     stale = table;
     publish();
#else
     publish();
     stale = table;
#endif
     assert(stale || !reported); /* the effect lands, as late as it likes */
     entry = false
  :: break
  od
}

/* The guard's background thread, whenever it is woken. */
active proctype Keeper() {
  d_step { table -> seen = true }
#ifndef ACKNOWLEDGE_WITHOUT_COUNT
  if :: busy -> tell(0) :: else fi;
#endif
  acknowledged = true
}

active proctype Fault() {
  d_step { old_entry = entry; old_shown = shown; old_acknowledged = acknowledged }
  d_step { entry = old_entry; shown = old_shown; acknowledged = old_acknowledged }
}

/* A step that never becomes possible stands for a slot that is given up, and waited out. */
active proctype Agent() {
  byte before, counted;
  bool answered;
  table = true;
  before = shown;
#ifdef COMPARE_BEFORE_SCAN
  answered = acknowledged;
  counted = length;
  shown != SPOILED && shown >= counted / 2 && shown >= before;
  !entry;
#else
  !entry;
  answered = acknowledged;
  counted = length;
  shown != SPOILED && shown >= counted / 2 && shown >= before;
#endif
  if
  :: counted % 2 == 1
  :: answered
#ifdef TRUST_INEXACT_LENGTH
  :: true
#endif
  fi;
  reported = true;
#ifndef REPORT_IS_ROLL_CALL
  acknowledged;
#endif
  assert(seen)
}
