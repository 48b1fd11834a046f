/*
 * Raft with the start gate (RecoveryQuorum, StartGate and VoteConfirmer), where a node may restart
 * with any older disk. No term may have two leaders, and no leader may lack an entry
 * that was committed in an earlier term.
 *
 * Assumed: the nodes that have lost data and not yet opened their gate are never a majority, of the
 * old members or of the new.
 *
 * With OLD and NEW, which are sets of nodes as bits, the members change by joint consensus. With MARK,
 * a node may also restart on its restart mark, which mark.pml shows to prove that its disk is current.
 *
 * Each leader writes one entry, so a log is named by its last term. Votes, acknowledgements and
 * survey answers are gathered one at a time, with anything in between. A leader's entries may
 * arrive at any later time, even after it has been deposed.
 *
 * holds: -DN=3 -DTERMS=3 -DRESTARTS=2
 * holds: -DN=3 -DRESTARTS=3
 * holds: -DN=5
 * holds: -DN=5 -DRESTARTS=2 -DSLOTS=1 -DONLY_LOSSES
 * holds: -DN=3 -DRESTARTS=2 -DMARK
 * holds: -DN=4 -DOLD=7 -DNEW=15 -DTERMS=3 -DSLOTS=1 -DMARK
 * holds: -DN=4 -DOLD=15 -DNEW=7 -DTERMS=3 -DSLOTS=1 -DMARK
 * fails: -DN=4 -DOLD=7 -DNEW=11 -DTERMS=3 -DSLOTS=1 -DOWN_MEMBERS
 * fails: -DN=4 -DOLD=7 -DNEW=15 -DTERMS=3 -DSLOTS=1 -DANY_CANDIDATE
 * fails: -DN=4 -DOLD=7 -DNEW=15 -DTERMS=3 -DSLOTS=1 -DANYONE_YIELDS
 * fails: -DN=3 -DNO_GATE
 * fails: -DN=3 -DNO_TERM
 * fails: -DN=3 -DNO_ABSTAIN
 * fails: -DN=3 -DNO_FLOOR
 * fails: -DN=3 -DCOUNT_SELF
 * fails: -DN=3 -DRESTARTS=2 -DTOO_MANY_LOST
 * fails: -DN=5 -DNO_LEADER
 * fails: -DN=5 -DNO_CONFIRM
 * fails: -DN=5 -DRESTARTS=2 -DSLOTS=1 -DONLY_LOSSES -DCOUNT_SHUT
 * fails: -DN=5 -DRESTARTS=2 -DSLOTS=1 -DONLY_LOSSES -DNO_SECOND_ROUND
 *
 * NO_GATE          a restarted node trusts its disk
 * NO_TERM          it does not move to the term that it learned
 * NO_ABSTAIN       it may vote in that term
 * NO_FLOOR         it votes by its own log, before it has caught up
 * COUNT_SELF       it counts itself as a witness
 * COUNT_SHUT       it counts witnesses that have not yet learned their own term
 * NO_LEADER        witnesses are enough, without the leader of their term
 * NO_SECOND_ROUND  one answer from every node is enough, even if some restarted meanwhile
 * NO_CONFIRM       a candidate counts the vote of a node that has restarted since
 * ANY_CANDIDATE    a node votes for one that neither its own log nor a committed entry names
 * ANYONE_YIELDS    an old member too votes for a shorter log during a change
 * OWN_MEMBERS      it surveys the old members, whatever their answers say
 * TOO_MANY_LOST    the assumption does not hold
 */
#ifndef TERMS
#define TERMS 2
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif
#ifndef SLOTS
#define SLOTS 2 /* campaigns, and surveys, that may be under way at once: 1 or 2 */
#endif
#ifndef OLD
#define OLD ((1 << N) - 1)
#define NEW OLD
#endif
#define BIT(k) (1 << (k))
#define HAS(set, k) (((set) >> (k)) & 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

#define OPEN 0
#define SHUT 1
#define LEARNED 2

#define FOLLOWER 0
#define ELECTED 1 /* its votes are confirmed, but it has not heard so yet */
#define LEADER 2

#define BEFORE 0
#define JOINT 1
#define AFTER 2

/* Nothing refers to a node by number, so states that differ only in the nodes' order are one. */
typedef Node {
  byte sets;                  /* 1 if among the old members, 2 if among the new */
  byte term, voted, last;     /* on its disk */
  byte role, gate, floor, abstains;
  byte lost;                  /* it has lost data, and has not yet opened its gate */
  byte acked;                 /* the terms whose leader holds its acknowledgement */
  byte runs, backs;           /* the campaigns that are its own, and that hold its vote */
  byte asks, heard, witness;  /* the surveys that are its own, that it answered, and as a witness */
  byte moved                  /* the surveys during whose round it restarted before answering */
}
typedef Campaign { byte term, last, sets }
typedef Survey { byte open, term, longest, leaderTerm }

Node node[N];
Campaign campaign[2];
Survey survey[2];
byte logOf[4]; /* the entries in the log of each term's leader; 0 if it had none */
byte stageOf[4]; /* how far the change of members has got in each of those logs */
byte committed; /* the terms whose own entry is on a majority, which commits all before it */
byte restarts;
hidden byte j, n, seen;

c_code {
  static int byBytes(const void *a, const void *b) { return memcmp(a, b, sizeof *now.node); }
}
#define SORT c_code { qsort(now.node, sizeof now.node / sizeof *now.node, sizeof *now.node, byBytes); }

#if N == 3
#define COUNT(P, k) (P(0, k) + P(1, k) + P(2, k))
#define EACH(STEP, k) STEP(0, k) STEP(1, k) STEP(2, k)
#elif N == 4
#define COUNT(P, k) (P(0, k) + P(1, k) + P(2, k) + P(3, k))
#define EACH(STEP, k) STEP(0, k) STEP(1, k) STEP(2, k) STEP(3, k)
#else
#define COUNT(P, k) (P(0, k) + P(1, k) + P(2, k) + P(3, k) + P(4, k))
#define EACH(STEP, k) STEP(0, k) STEP(1, k) STEP(2, k) STEP(3, k) STEP(4, k)
#endif

/* Each node that P holds for adds 1 for the old members and 8 for the new. */
#define WEIGHT(i) ((node[i].sets & 1) + (node[i].sets & 2) * 4)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define MOST_OLD(sum) ((sum) % 8 > SIZE(OLD) / 2)
#define MOST_NEW(sum) ((sum) / 8 > SIZE(NEW) / 2)
#define QUORUM(sum, stage) ((stage == AFTER || MOST_OLD(sum)) && (stage == BEFORE || MOST_NEW(sum)))
#define EITHER(sum, stage) ((stage != AFTER && MOST_OLD(sum)) || (stage != BEFORE && MOST_NEW(sum)))
#define NOBODY(sum, stage) ((stage == AFTER || (sum) % 8 == 0) && (stage == BEFORE || (sum) / 8 == 0))
#define IN_STAGE(stage, sets) (sets & (stage == JOINT -> 3 : stage / 2 + 1))
#define KNOWS(i, sets) IN_STAGE(stageOf[node[i].last], sets)

#define IS_LOST(i, k) (node[i].lost * WEIGHT(i))
#define ACKED(i, t) (HAS(node[i].acked, t) * WEIGHT(i))
#define BACKS(i, k) (HAS(node[i].backs, k) * WEIGHT(i))
#define NO_WITNESS(i, k) (!HAS(node[i].witness, k) * WEIGHT(i))
#define UNSTEADY(i, k) (!HAS(node[i].heard & ~node[i].moved, k) * WEIGHT(i))

inline endCampaign(k) {
  campaign[k].term = 0; campaign[k].last = 0; campaign[k].sets = 0;
  for (j : 0 .. N - 1) { node[j].runs = node[j].runs & ~BIT(k); node[j].backs = node[j].backs & ~BIT(k) }
}

inline endSurvey(k) {
  survey[k].open = 0; survey[k].term = 0; survey[k].longest = 0; survey[k].leaderTerm = 0;
  for (j : 0 .. N - 1) {
    node[j].asks = node[j].asks & ~BIT(k); node[j].heard = node[j].heard & ~BIT(k);
    node[j].witness = node[j].witness & ~BIT(k); node[j].moved = node[j].moved & ~BIT(k)
  }
}

inline stepDown(i) {
  if
  :: node[i].runs -> n = node[i].runs >> 1; endCampaign(n)
  :: node[i].role == LEADER ->
     for (j : 0 .. N - 1) { node[j].acked = node[j].acked & ~BIT(node[i].term) }
  :: else
  fi;
  node[i].role = FOLLOWER
}

inline seeTerm(i, t) {
  if
  :: t > node[i].term -> stepDown(i); node[i].term = t; node[i].voted = 0; node[i].abstains = 0
  :: else
  fi
}

inline openIfCaughtUp(i) {
  if
  :: node[i].gate == LEARNED && node[i].last >= node[i].floor ->
     node[i].gate = OPEN; node[i].floor = 0; node[i].lost = 0
  :: else
  fi
}

inline checkLeaders() {
  for (j : 1 .. TERMS) { assert(logOf[j] == 0 || (committed & (BIT(j) - 1) & ~logOf[j]) == 0) }
}

/* ---- Raft ---- */

#define CAMPAIGN(i, k) :: d_step { \
  node[i].gate == OPEN && node[i].role == FOLLOWER && node[i].term < TERMS && campaign[k].term == 0 \
    && KNOWS(i, node[i].sets) && (k == 0 || campaign[0].term != 0) -> \
  stepDown(i); node[i].term++; node[i].voted = 1; node[i].abstains = 0; \
  campaign[k].term = node[i].term; campaign[k].last = node[i].last; campaign[k].sets = node[i].sets; \
  node[i].runs = BIT(k); node[i].backs = node[i].backs | BIT(k); SORT }

#ifdef ANY_CANDIDATE
#define MAY_BACK(i, k) true
#else
/* The candidate's log has a committed entry that names it, which it may know and say. */
#define NAMES(t, k) (HAS(committed & logOf[campaign[k].last], t) && IN_STAGE(stageOf[t], campaign[k].sets))
#define ESTABLISHED(k) (IN_STAGE(BEFORE, campaign[k].sets) || NAMES(1, k) || NAMES(2, k) || NAMES(3, k))
#define MAY_BACK(i, k) (KNOWS(i, campaign[k].sets) || ESTABLISHED(k))
#endif
/* During the change, the old members hold all that is committed, and the candidate needs them too. */
#ifdef ANYONE_YIELDS
#define MAY_YIELD(i, t) (stageOf[node[i].last] == JOINT && stageOf[t] == JOINT)
#else
#define MAY_YIELD(i, t) (node[i].sets == 2 && stageOf[node[i].last] == JOINT && stageOf[t] == JOINT)
#endif
#define YIELDS(i, t) (MAY_YIELD(i, t) && HAS(logOf[node[i].last], t))
#define VOTE(i, k) :: d_step { \
  MAY_BACK(i, k) && node[i].gate != SHUT && campaign[k].term > 0 && campaign[k].last >= node[i].floor \
    && (campaign[k].term > node[i].term \
        || (campaign[k].term == node[i].term && !node[i].voted && !node[i].abstains)) -> \
  seen = campaign[k].term; seeTerm(i, seen); \
  if \
  :: campaign[k].last >= node[i].last || YIELDS(i, campaign[k].last) -> \
     node[i].voted = 1; node[i].backs = node[i].backs | BIT(k) \
  :: else \
  fi; SORT }

/* The moment at which the candidate asks its voters whether they are still running. */
#define CONFIRM(i, k) :: d_step { \
  HAS(node[i].runs, k) && QUORUM(COUNT(BACKS, k), stageOf[node[i].last]) -> \
  endCampaign(k); node[i].role = ELECTED; SORT }

/* Its entry may take the change a step on. The second step needs the first to be committed. */
#define MAY_CHANGE(t) (OLD != NEW && (stageOf[t] == BEFORE || (stageOf[t] == JOINT && HAS(committed, t))))
#define LEAD(i, steps) :: d_step { \
  node[i].role == ELECTED && (steps == 0 || MAY_CHANGE(node[i].last)) -> \
  assert(logOf[node[i].term] == 0); \
  stageOf[node[i].term] = stageOf[node[i].last] + steps; \
  logOf[node[i].term] = logOf[node[i].last] | BIT(node[i].term); \
  node[i].role = LEADER; node[i].last = node[i].term; \
  node[i].acked = node[i].acked | BIT(node[i].term); checkLeaders(); SORT }

#define LEADS(i, t) (node[i].role == LEADER && node[i].term == t)
#define APPEND(i, t) :: d_step { \
  logOf[t] && node[i].gate != SHUT && node[i].term <= t && node[i].last < t -> \
  seeTerm(i, t); stepDown(i); node[i].last = t; openIfCaughtUp(i); \
  node[i].acked = node[i].acked | (COUNT(LEADS, t) -> BIT(t) : 0); \
  if \
  :: QUORUM(COUNT(ACKED, t), stageOf[t]) -> committed = committed | BIT(t); checkLeaders() \
  :: else \
  fi; SORT }

/* ---- Restarts ---- */

inline restart(i) {
  restarts++;
  stepDown(i);
  if
  :: node[i].asks -> n = node[i].asks >> 1; endSurvey(n)
  :: else
  fi;
  node[i].floor = 0; node[i].abstains = 0;
#ifndef NO_GATE
  node[i].gate = SHUT;
#endif
#ifndef NO_CONFIRM
  node[i].backs = 0;
#endif
#ifndef NO_SECOND_ROUND
  node[i].moved = (survey[0].open | survey[1].open << 1) & (node[i].moved | ~node[i].heard)
#endif
}

#ifdef ONLY_LOSSES /* a smaller search: every restart loses data, and comes after a first election */
#define MAY_RESTART(loses) (restarts < RESTARTS && loses && logOf[1])
#else
#define MAY_RESTART(loses) (restarts < RESTARTS)
#endif
#define RESTART(i, k) :: d_step { MAY_RESTART(false) -> restart(i); SORT }

/* It keeps its disk, and only abstains. */
#define RESTART_ON_MARK(i, k) :: d_step { \
  MAY_RESTART(false) && node[i].gate == OPEN -> \
  restart(i); node[i].gate = OPEN; node[i].abstains = 1; SORT }

#ifdef TOO_MANY_LOST
#define MAY_LOSE(i) true
#else
#define MAY_LOSE(i) (node[i].lost || !EITHER(COUNT(IS_LOST, 0) + WEIGHT(i), JOINT))
#endif
/* The disk goes back to the log of term t, in that term, with no vote. Term 0 is an empty disk. */
#define LOSE(i, t) :: d_step { \
  MAY_RESTART(true) && t <= node[i].term && (t == 0 || logOf[t]) && MAY_LOSE(i) -> \
  restart(i); node[i].lost = 1; node[i].term = t; node[i].last = t; node[i].voted = 0; SORT }

/* ---- The gate ---- */

inline answer(i, k) {
  node[i].heard = node[i].heard | BIT(k);
  survey[k].term = MAX(survey[k].term, node[i].term);
  survey[k].longest = MAX(survey[k].longest, node[i].last);
  survey[k].leaderTerm = MAX(survey[k].leaderTerm, (node[i].role == LEADER -> node[i].term : 0));
#if defined(COUNT_SELF)
  node[i].witness = node[i].witness | (node[i].gate != SHUT || node[i].asks -> BIT(k) : 0)
#elif defined(COUNT_SHUT)
  node[i].witness = node[i].witness | (HAS(node[i].asks, k) -> 0 : BIT(k))
#else
  node[i].witness = node[i].witness | (node[i].gate != SHUT -> BIT(k) : 0)
#endif
}

/* Starts between the two rounds: the first only notes who is running. */
#define ASK(i, k) :: d_step { \
  node[i].gate == SHUT && !node[i].asks && !survey[k].open && (k == 0 || survey[0].open) -> \
  survey[k].open = 1; node[i].asks = BIT(k); answer(i, k); SORT }

#define ANSWER(i, k) :: d_step { survey[k].open && !HAS(node[i].heard, k) -> answer(i, k); SORT }

inline learn(i, k) {
#ifndef NO_TERM
  seen = survey[k].term; seeTerm(i, seen);
#endif
#ifndef NO_ABSTAIN
  node[i].abstains = (node[i].term <= survey[k].term);
#endif
#ifndef NO_FLOOR
  node[i].floor = survey[k].longest;
#endif
  node[i].gate = LEARNED; endSurvey(k); openIfCaughtUp(i)
}

#ifdef NO_LEADER
#define HEARD_LEADER(k) true
#else
#define HEARD_LEADER(k) (survey[k].term > 0 && survey[k].leaderTerm == survey[k].term)
#endif
#ifdef OWN_MEMBERS
#define STAGE(t) BEFORE
#else
#define STAGE(t) stageOf[t]
#endif
#define LEARN(i, k) :: d_step { \
  HAS(node[i].asks, k) \
    && ((!EITHER(COUNT(NO_WITNESS, k), STAGE(survey[k].leaderTerm)) && HEARD_LEADER(k)) \
        || NOBODY(COUNT(UNSTEADY, k), STAGE(survey[k].longest))) -> \
  learn(i, k); SORT }

#if SLOTS == 1
#define SLOTTED(STEP) EACH(STEP, 0)
#else
#define SLOTTED(STEP) EACH(STEP, 0) EACH(STEP, 1)
#endif

active proctype cluster() {
  d_step { for (j : 0 .. N - 1) { node[j].sets = HAS(OLD, j) + 2 * HAS(NEW, j) }; SORT }
  do
#ifdef MARK
  EACH(RESTART_ON_MARK, 0)
#endif
#if OLD != NEW
  EACH(LEAD, 1)
#endif
  SLOTTED(LEARN) SLOTTED(ANSWER) SLOTTED(ASK)
  EACH(LOSE, 0) EACH(LOSE, 1) EACH(LOSE, 2) EACH(RESTART, 0)
  EACH(LEAD, 0) SLOTTED(CONFIRM) SLOTTED(VOTE) SLOTTED(CAMPAIGN)
  EACH(APPEND, 1) EACH(APPEND, 2) EACH(APPEND, 3)
  od
}
