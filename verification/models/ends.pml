/*
 * Renewals and end dates. Two ends come in turn. The leader proposes each end and any number of
 * renewals without waiting for a commit. The log keeps their order, but may drop any proposal, and says
 * so at any later time. The node may lose the lead, and with it any tail of its proposals, and win it again.
 *
 * The claim: a lease comes after the revoke of every end that was overdue when its renewal was proposed.
 * A lease is usable only with all earlier revokes, which lease.pml checks.
 * verification/models/check runs each line below.
 *
 * holds:
 * fails: -DRENEWAL_GOES_FIRST
 * fails: -DNO_COUNT
 * fails: -DNO_GIVE_BACK
 * fails: -DNO_REWIND
 */

#define ENDS 2
#define EXPIRIES 4

mtype = { EXPIRY, RENEWAL };

/* An expiry has its number. A renewal has the count that it follows, and the ends that were overdue. */
chan proposed = [3] of { mtype, byte, byte };

/* By number: the expiries that were dropped, in this term or before, and the leader has not heard so. */
bool dropped_now[EXPIRIES], dropped_earlier[EXPIRIES];
byte end_of[EXPIRIES];

byte due, overdue, next, in_flight, made;

/* The ledger. */
bool revoked[ENDS];
byte expiries;

inline give_back(n) {
#ifndef NO_GIVE_BACK
  if :: end_of[n] < next -> next = end_of[n] :: else fi
#else
  skip
#endif
}

active proctype Time() {
  do
  :: atomic { due < ENDS -> due++ }
  :: atomic { overdue < due -> overdue++ }
  od
}

active proctype Leader() {
  byte n;
  do
  :: atomic { next < due && revoked[next] -> next++ }
  :: atomic {
      next < due && made < EXPIRIES && nfull(proposed) ->
      end_of[made] = next;
      proposed!EXPIRY, made, 0;
      made++; next++; in_flight++
    }
#ifdef RENEWAL_GOES_FIRST
  :: proposed!RENEWAL, expiries + in_flight, overdue
#else
  :: atomic { next >= overdue && nfull(proposed) -> proposed!RENEWAL, expiries + in_flight, overdue }
#endif
  :: atomic {
      select(n : 0 .. EXPIRIES - 1);
      if
      :: dropped_now[n] -> dropped_now[n] = false; in_flight--; give_back(n)
      :: dropped_earlier[n] -> dropped_earlier[n] = false; give_back(n)
      :: else
      fi;
      n = 0
    }
  /* A new term, in which it leads once each earlier entry has been applied or dropped. */
  :: atomic {
      empty(proposed) ->
      for (n : 0 .. EXPIRIES - 1) {
        dropped_earlier[n] = dropped_earlier[n] || dropped_now[n];
        dropped_now[n] = false
      };
#ifndef NO_REWIND
      next = 0;
#endif
      in_flight = 0; n = 0
    }
  od
}

active proctype Log() {
  byte a, b;
  do
  :: atomic {
      proposed?EXPIRY, a, b ->
      if
      :: revoked[end_of[a]] = true; expiries++; in_flight--
      :: dropped_now[a] = true
      fi;
      a = 0
    }
  :: atomic {
      proposed?RENEWAL, a, b ->
#ifdef NO_COUNT
      a = 0;
#endif
      assert(a > expiries || ((b < 1 || revoked[0]) && (b < 2 || revoked[1])));
      a = 0; b = 0
    }
  od
}
