/*
 * Renewals and end dates. Three ends come in turn. The leader proposes expiries and renewals without
 * waiting for a commit, and each names only a time. An expiry revokes one batch, which here is one end.
 * The log keeps their order, but may drop any proposal. The leader remembers nothing of what it has
 * proposed, so a new term adds no state.
 *
 * The claim: a lease comes after the revoke of every end that was overdue when its renewal was proposed.
 * A lease is usable only with all earlier revokes, which lease.pml checks.
 * verification/models/check runs each line below.
 *
 * holds:
 * fails: -DNO_CHECK
 * fails: -DNO_CHECK -DNO_DROPS
 */

#define ENDS 3

mtype = { EXPIRY, RENEWAL };

/* An entry has the time that it names. For the claim, it also has the ends that were truly overdue. */
chan proposed = [4] of { mtype, byte, byte };

/* How many ends have come, are overdue, and are revoked in the ledger. */
byte due, overdue, revoked;

active proctype Time() {
  do
  :: atomic { due < ENDS -> due++ }
  :: atomic { overdue < due -> overdue++ }
  od
}

active proctype Leader() {
  do
  :: atomic {
      len(proposed) < 3 ->
      if :: revoked < due -> proposed!EXPIRY, due, 0 :: else fi;
      if
      :: proposed!RENEWAL, (revoked < overdue -> overdue : 0), overdue
      :: skip
      fi
    }
  od
}

active proctype Log() {
  byte named, truly;
  do
#ifndef NO_DROPS
  :: proposed?_, _, _
#endif
  :: atomic {
      proposed?EXPIRY, named, _ ->
      if :: revoked < named -> revoked++ :: else fi;
      named = 0
    }
  :: atomic {
      proposed?RENEWAL, named, truly ->
#ifdef NO_CHECK
      named = 0;
#endif
      assert(revoked < named || revoked >= truly);
      named = 0; truly = 0
    }
  od
}
