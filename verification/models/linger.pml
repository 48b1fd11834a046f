/*
 * An agent that leaves while an effect is still open, and a guard that may pause anywhere.
 *
 * Under an ordinary recall, a thread that is inside an effect may start another under any ticket.
 * So the agent makes its recall final, reads the slot one entry at a time, and tells the log which
 * grants it found. The next agent may start at any time, and leases only once it has joined.
 *
 * The claim: while the log goes by that list, no effect lands under a grant that is not on it.
 * verification/models/check runs each line below. Each switch takes one rule out.
 *
 * holds:
 * fails: -DNESTS_AFTER_FINAL_RECALL
 * fails: -DLIST_BEFORE_RECALL
 * fails: -DRENEWAL_ENDS_FINALITY
 * fails: -DNEXT_AGENT_ENDS_FINALITY
 */

/* The table. */
byte serial = 1, recalled, final;

/* The slot, with an entry for each of two grants. */
bool shown[2];
byte answered = 1;

/* The log. */
bool listed[2];
bool goes_by_list;

bool stopped; /* the first agent has gone */

active proctype Worker() {
  bool open[2];
  byte grant, granted, effects;
  do
  :: grant = 1 - grant
  :: !open[grant] && effects < 3 ->
     effects++;
     granted = answered;
     shown[grant] = true;
     if
     :: granted > recalled -> open[grant] = true
#ifdef NESTS_AFTER_FINAL_RECALL
     :: else -> open[grant] = open[1 - grant]
#else
     :: else -> open[grant] = granted > final && open[1 - grant]
#endif
     fi;
     shown[grant] = open[grant]
  :: open[grant] ->
     assert(!goes_by_list || listed[grant]); /* the effect lands */
     open[grant] = false;
     shown[grant] = false
  od
}

inline recall() {
  final = serial + 1;
  recalled = serial + 1;
  serial++
}

inline list() {
  listed[0] = shown[0];
  listed[1] = shown[1]
}

active proctype Agent() {
#ifdef LIST_BEFORE_RECALL
  list();
  recall();
#else
  recall();
  list();
#endif
  if
  :: /* open effects are renewed meanwhile */
#ifdef RENEWAL_ENDS_FINALITY
     recalled = serial + 1;
     serial++;
#else
     recall();
#endif
     answered = serial
  :: true
  fi;
  goes_by_list = true;
  stopped = true
}

active proctype NextAgent() {
  stopped;
#ifdef NEXT_AGENT_ENDS_FINALITY
  final = 0;
#endif
  goes_by_list = false; /* it joins, catches up and renews */
  serial++;
  answered = serial
}
