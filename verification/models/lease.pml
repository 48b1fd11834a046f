/*
 * One revoke against one guard's effect, through one agent and the log.
 *
 * At each tick of true time, each machine's clock gains 1 or 2 units, chosen afresh. Any step may
 * be put off for any number of ticks, which covers pauses, splits and late or lost messages. A
 * replica may lag, restart from a snapshot, and lead or believe that it leads at any moment. Since
 * replicas affect each other only through the log, one stands for all; -DREPLICAS=2 holds too.
 * The log may grant any request, however far its host lags: lag.pml has the leader's test of that.
 *
 * The claim: an effect under the old epoch lands neither after the bound nor after the seal.
 * verification/models/check runs each line below. Each switch takes one rule out.
 *
 * holds:
 * fails: -DLEASE_FROM_REPLY
 * fails: -DANSWER_WITHOUT_COMMIT
 * fails: -DLEASE_BEFORE_FEED
 * fails: -DFULL_LEASE_PER_HOP
 * fails: -DNO_DRIFT_ALLOWANCE
 * fails: -DSNAPSHOT_FORGETS_RENEWALS
 * fails: -DCHECK_BEFORE_SLOT
 * fails: -DSCAN_BEFORE_TABLE
 * fails: -DTABLE_BEFORE_LEASE
 * fails: -DNO_TIMER
 * fails: -DEXTEND_WITHOUT_CHECK
 */

#define LEASE 3 /* in clock units */
#define BOUND 3 /* in ticks: the lease on the slowest clock */
#ifdef NO_DRIFT_ALLOWANCE
#define FENCE_WAIT BOUND
#else
#define FENCE_WAIT (2 * BOUND) /* in clock units: the bound on the fastest clock */
#endif
#define REQUESTS 2
#ifndef REPLICAS
#define REPLICAS 1
#endif

#define max(a, b) ((a) > (b) -> (a) : (b))
#define run_down(left, by) left = ((left) > (by) -> (left) - (by) : 0)

/* The committed log: renewals in any order, and one revoke. Renewals after it do not matter. */
byte renewals;  /* how many precede the revoke */
bool revoked;
byte age;       /* ticks since the revoke was accepted, counted up to BOUND */
bool sealed;

/* A replica applies the log in order, as late as it likes. */
byte applied_renewals[REPLICAS];
bool applied_revoke[REPLICAS];
byte wait_left[REPLICAS]; /* of the fence wait, since it applied the last of those renewals */

/* A deadline on the host's clock is kept as the units left until then. */
mtype = { unsent, sent, lacks_revoke, has_revoke };
mtype request[REQUESTS] = unsent;
byte asked_left[REQUESTS];
byte agent_left, guard_left, read_left, timer_left;

bool table;    /* the host's table holds the revoke */
bool slot;     /* the guard shows the old ticket as open */
bool reported; /* the agent has said that the guard is stopped */
bool armed, killed;

active proctype Time() {
  byte gain, i;
  do
  :: atomic {
       if :: gain = 1 :: gain = 2 fi;
       for (i : 0 .. REQUESTS - 1) { run_down(asked_left[i], gain) }
       run_down(agent_left, gain);
       run_down(guard_left, gain);
       run_down(read_left, gain);
       run_down(timer_left, gain);
#ifndef NO_TIMER
       killed = killed || (armed && timer_left == 0);
#endif
       for (i : 0 .. REPLICAS - 1) {
         if :: gain = 1 :: gain = 2 fi;
         run_down(wait_left[i], gain)
       }
       age = (revoked && age < BOUND -> age + 1 : age);
       gain = 0;
       i = 0
     }
  od
}

active proctype Client() {
  revoked = true
}

proctype Replica(byte me) {
  do
  :: d_step { applied_renewals[me] < renewals -> applied_renewals[me]++; wait_left[me] = FENCE_WAIT }
  :: d_step { revoked && applied_renewals[me] == renewals -> applied_revoke[me] = true }
  :: d_step { /* loads a snapshot, which holds no clock readings */
       applied_renewals[me] = renewals;
       applied_revoke[me] = revoked;
#ifdef SNAPSHOT_FORGETS_RENEWALS
       wait_left[me] = 0
#else
       wait_left[me] = FENCE_WAIT
#endif
     }
  :: d_step { applied_revoke[me] && (reported || wait_left[me] == 0) -> sealed = true }
  od
}

/* One renewal: asked, put in the log, answered and used. */
proctype Renewal(byte n) {
  d_step { request[n] = sent; asked_left[n] = LEASE }
  if
  :: d_step { !revoked -> renewals++; request[n] = lacks_revoke }
  :: d_step { revoked -> request[n] = has_revoke }
#ifdef ANSWER_WITHOUT_COMMIT
  :: d_step { !applied_revoke[0] -> request[n] = lacks_revoke } /* from a deposed leader */
#endif
  fi;
  d_step {
#ifndef LEASE_BEFORE_FEED
    request[n] == lacks_revoke || table;
#endif
#ifdef LEASE_FROM_REPLY
    agent_left = LEASE;
#endif
    agent_left = max(agent_left, asked_left[n]);
    asked_left[n] = 0;
    request[n] = sent
  }
}

active proctype AgentFeed() {
  revoked;
#ifdef SCAN_BEFORE_TABLE
  !slot || killed;
  table = true;
#else
  table = true;
  !slot || killed;
#endif
  reported = true
}

active proctype AgentLeases() {
  do
#ifdef FULL_LEASE_PER_HOP
  :: d_step { agent_left > 0 -> guard_left = LEASE }
#else
  :: guard_left = max(guard_left, agent_left)
#endif
  od
}

/* The lease is read first: one that was read after the table might be newer than what was seen. */
inline check() {
#ifdef TABLE_BEFORE_LEASE
  if :: table -> goto refuse :: else fi;
  read_left = guard_left
#else
  read_left = guard_left;
  if :: table -> goto refuse :: else fi
#endif
}

active proctype Guard() {
#ifdef CHECK_BEFORE_SLOT
  check();
  slot = true;
#else
  slot = true;
  check();
#endif
  d_step { timer_left = read_left; read_left = 0; armed = true; killed = (timer_left == 0) }
  do
  :: d_step { !killed -> assert(age < BOUND && !sealed) } /* a part of the effect lands */
  :: !killed ->
#ifdef EXTEND_WITHOUT_CHECK
     read_left = guard_left;
#else
     check();
#endif
     d_step { timer_left = max(timer_left, read_left); read_left = 0 }
  :: !killed -> break
  od;
refuse:
  atomic { armed = false; timer_left = 0; read_left = 0; slot = false }
}

init {
  byte i;
  atomic {
    for (i : 0 .. REPLICAS - 1) { run Replica(i) }
    for (i : 0 .. REQUESTS - 1) { run Renewal(i) }
  }
}
