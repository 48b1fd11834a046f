/*
 * Renewals and end dates. Four ends come in turn. The leader proposes expiries and renewals without
 * waiting for a commit, and each names only a time. An expiry revokes one end and announces up to two more:
 * the feed raises their cells, while the ledger has yet to revoke them. The log keeps the order of proposals,
 * but may drop any. The leader remembers nothing of what it has proposed, so a new term adds no state.
 * At any time a grant may be extended, its whole app may be revoked, and the host may take a whole table.
 *
 * The claims: a lease comes only once the host refuses every end that was overdue when its renewal was
 * proposed, and the host never refuses a grant whose cell the ledger will not raise.
 * A lease is usable only with all of the feed before it, which lease.pml checks.
 * verification/models/check runs each line below.
 *
 * holds:
 * fails: -DNO_CHECK
 * fails: -DNO_CHECK -DNO_DROPS
 * fails: -DTABLE_AT_ANY_TIME
 * fails: -DFORGETS_UNAWARES
 * fails: -DEXTEND_ANNOUNCED
 * fails: -DAPP_GOES_FIRST
 */

#define ENDS 4

mtype = { EXPIRY, RENEWAL };

/* An entry has the time that it names. For the claim, it also has the ends that were truly overdue. */
chan proposed = [3] of { mtype, byte, byte };

/* How many ends have come, are overdue, have been taken by the ledger, and are in the feed. */
byte due, overdue, taken, fed;

/* A bit for each grant: it has lost its end; its cell is raised in the ledger; it is raised at the host. */
byte spared, ledger, host;

/* The announced cells that the node has in memory, and whether those are all. */
byte announced;
bool knows;

#define BELOW(n) ((1 << (n)) - 1)

inline take_through(n) {
  ledger = ledger | (BELOW(n) & ~spared);
  taken = n
}

active proctype Time() {
  do
  :: atomic { due < ENDS -> due++ }
  :: atomic { overdue < due -> overdue++ }
  od
}

active proctype Leader() {
  do
  :: atomic {
      len(proposed) < 2 ->
      if :: taken < due -> proposed!EXPIRY, due, 0 :: else fi;
      if
      :: proposed!RENEWAL, (fed < overdue -> overdue : 0), overdue
      :: skip
      fi
    }
  od
}

active proctype Log() {
  byte named, truly, told;
  do
#ifndef NO_DROPS
  :: proposed?_, _, _
#endif
  :: atomic {
      proposed?EXPIRY, named, _ ->
      if :: taken == fed -> announced = 0; knows = true :: else fi;
      if
      :: taken < named || taken < fed ->
        take_through(taken + 1);
        fed = (fed < taken -> taken : fed);
        if :: fed < named -> fed++ :: else fi;
        if :: fed < named -> fed++ :: else fi;
        host = host | (BELOW(fed) & ~spared & ~told);
        announced = announced | (BELOW(fed) & ~spared & ~told);
        told = BELOW(fed)
      :: else
      fi;
      named = 0
    }
  :: atomic {
      proposed?RENEWAL, named, truly ->
#ifdef NO_CHECK
      named = 0;
#endif
      assert(fed < named || (BELOW(truly) & ~spared & ~host) == 0);
      named = 0; truly = 0
    }
  :: atomic {
      select(named : 0 .. ENDS - 1);
#ifndef EXTEND_ANNOUNCED
      if :: named >= fed -> spared = spared | 1 << named :: else fi;
#else
      if :: named >= taken -> spared = spared | 1 << named :: else fi;
#endif
      named = 0
    }
  :: atomic {
#ifndef APP_GOES_FIRST
      take_through(fed);
#endif
      spared = spared | (BELOW(ENDS) & ~ledger)
    }
#ifdef TABLE_AT_ANY_TIME
  :: host = ledger
#else
  :: atomic { taken == fed || knows -> host = ledger | announced }
  /* The node loads a snapshot, which has no announced cells. */
  :: atomic {
      announced = 0;
#ifndef FORGETS_UNAWARES
      knows = false
#endif
    }
#endif
  :: assert((host & spared) == 0)
  od
}
