/*
 * An agent that stops in order, a guard that may pause anywhere, and the agent that comes next.
 *
 * The agent recalls the lease, looks at the slot, and either gives its own lease back or
 * leases again and tries once more. Its request to leave may reach the log at any later time. An
 * effect may be closed with its outcome unknown, and land afterwards. Leases never run out here:
 * lease.pml covers that.
 *
 * The claim: no effect lands while the log counts its guard as stopped, so no receipt waits for it.
 * verification/models/check runs each line below. Each switch takes one rule out.
 *
 * holds:
 * fails: -DLOOK_BEFORE_RECALL
 * fails: -DCHECK_BEFORE_SLOT
 * fails: -DUNKNOWN_OUTCOME_CLOSES
 * fails: -DCLOSE_BEFORE_NESTED
 * fails: -DRENEWAL_ENDS_RECALL
 * fails: -DLEASE_BEFORE_ENROLMENT
 * fails: -DLATE_LEAVE_COUNTS
 */

/* The table. */
byte serial = 1, recalled;

/* The slot. */
byte entry; /* how many are in use */
byte answered = 1;

/* The log. */
bool member = true;
byte version = 1;
byte leaving_at; /* the roster version that a request on its way names */

bool stopped; /* the first agent has gone */

active proctype Worker() {
  byte granted, effects;
  bool allowed;
  do
  :: effects < 2 ->
     effects++;
     granted = answered;
#ifdef CHECK_BEFORE_SLOT
     allowed = granted > recalled;
     entry++;
#else
     entry++;
     allowed = granted > recalled;
#endif
     if
     :: allowed -> /* it begins another inside this one, whatever the table says, and goes on in that */
#ifdef CLOSE_BEFORE_NESTED
        entry--;
        entry++
#else
        entry++;
        entry--
#endif
     :: true
     fi;
#ifdef UNKNOWN_OUTCOME_CLOSES
     if :: entry = 0 :: true fi;
#endif
     assert(!allowed || member); /* the effect lands, as late as it likes */
     entry = 0
  :: break
  od
}

inline recall() {
  recalled = serial + 1;
  serial++
}

active proctype Agent() {
  byte tries;
  bool drained;
  do
  :: tries < 2 ->
     tries++;
#ifdef LOOK_BEFORE_RECALL
     drained = !entry;
     recall();
#else
     recall();
     drained = !entry;
#endif
     if
     :: /* open effects are renewed meanwhile */
#ifdef RENEWAL_ENDS_RECALL
        serial++;
#else
        recall();
#endif
        answered = serial
     :: true
     fi;
     if
     :: drained -> leaving_at = version; break
     :: serial++; answered = serial
     fi
  :: break
  od;
  stopped = true
}

active proctype Log() {
  d_step {
    leaving_at > 0;
#ifdef LATE_LEAVE_COUNTS
    member = false;
#else
    if :: leaving_at == version -> member = false; version++ :: else fi
#endif
  }
}

active proctype NextAgent() {
  stopped;
  version++; /* it joins */
#ifdef LEASE_BEFORE_ENROLMENT
  serial++;
  answered = serial;
  member = true
#else
  member = true;
  serial++;
  answered = serial
#endif
}
