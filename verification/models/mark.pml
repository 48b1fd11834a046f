/*
 * The restart mark (RestartMark and RecoveryQuorum). A node that passes its start gate
 * on its mark must have a disk with every promise that any of its runs has made. gate.pml takes
 * that as given, and checks the other ways to pass.
 *
 * The first SUBJECTS nodes crash, stop in order, lose their memory, move between two machines and
 * have a copy of their disk put back, in any mix. The other nodes keep running, and any of them may
 * go unheard for any length of time, as a pair in a lost zone does. A survey reaches one node at a
 * time. OLD, NEW and LAST are sets of nodes as bits: the members before, between and after changes.
 *
 * The nodes in the set HEARSAY may take the first node's lineage from the others. Those of them that
 * are no subjects may also forget it, as a node does that is added or comes back with no memory.
 *
 * holds: -DN=5
 * holds: -DN=3 -DSUBJECTS=2
 * holds: -DN=4 -DOLD=7 -DNEW=11
 * holds: -DN=5 -DOLD=31 -DNEW=15 -DONLY_MOVES
 * holds: -DN=4 -DOLD=7 -DNEW=13 -DLAST=7 -DONLY_MOVES
 * holds: -DN=5 -DSUBJECTS=2 -DSTARTS=4 -DONLY_MOVES
 * holds: -DN=4 -DHEARSAY=4
 * holds: -DN=5 -DHEARSAY=24 -DONLY_MOVES
 * holds: -DN=4 -DOLD=7 -DNEW=15 -DHEARSAY=8 -DONLY_MOVES
 * holds: -DN=4 -DSUBJECTS=2 -DSTARTS=4 -DHEARSAY=2 -DONLY_MOVES
 * fails: -DN=4 -DHEARSAY=8 -DONLY_MOVES -DONE_VOUCHER
 * fails: -DN=4 -DHEARSAY=8 -DONLY_MOVES -DNO_BAR
 * fails: -DN=4 -DHEARSAY=8 -DONLY_MOVES -DASKED_ONCE
 * fails: -DN=5 -DHEARSAY=16 -DHEARSAY_HOLDS
 * fails: -DN=5 -DNO_COMPARISON
 * fails: -DN=5 -DNO_PEERS
 * fails: -DN=5 -DNO_SPENDING
 * fails: -DN=5 -DNO_HOLDERS
 * fails: -DN=5 -DHALF_ON_DISK
 * fails: -DN=4 -DOLD=7 -DNEW=11 -DNO_MEMBERS
 * fails: -DN=4 -DOLD=7 -DNEW=13 -DLAST=7 -DONLY_MOVES -DNO_PASSED
 * fails: -DN=5 -DOLD=31 -DNEW=15 -DSTARTS=1 -DNEVER_ACROSS
 * fails: -DN=5 -DSUBJECTS=2 -DSTARTS=4 -DONLY_MOVES -DNO_MUTUAL
 * fails: -DN=5 -DSUBJECTS=2 -DSTARTS=4 -DONLY_MOVES -DSAME_LINEAGE
 *
 * ONE_VOUCHER    a lineage is taken on one node's word, and not on a quorum's
 * NO_BAR         it is taken even by a node that a survey has reached
 * ASKED_ONCE     a survey counts a node that has restarted since it answered
 * HEARSAY_HOLDS  a node that took a lineage from others counts as one of its holders
 * NO_COMPARISON  the disk is not compared with the mark
 * NO_PEERS       a mark in memory is enough, without the other nodes
 * NO_SPENDING    a survey leaves what the other node remembers as it was
 * NO_HOLDERS     any quorum may confirm a stop mark: the lost pair, beside a rolled-back disk
 * HALF_ON_DISK   half of the holders are enough for the mark on the disk too
 * NO_MEMBERS     a quorum of the old members will do, whatever the mark says
 * NO_PASSED      a node forgets the members that it has had since it last saw a lineage
 * NEVER_ACROSS   no rule is taken out: it fails once a node that missed a change passes on its mark
 * NO_MUTUAL      a node that is itself starting counts, though nobody has confirmed it
 * SAME_LINEAGE   a node that passes another way keeps a lineage that may have been superseded
 */
#ifndef SUBJECTS
#define SUBJECTS 1
#endif
#ifndef STARTS
#define STARTS 2
#endif
#ifndef OLD
#define OLD ((1 << N) - 1)
#define NEW OLD
#endif
#define BIT(k) (1 << (k))
#define HAS(set, k) (((set) >> (k)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) + HAS(set, 5))
#define MOST(set, of) (SIZE((set) & (of)) > SIZE(of) / 2)

/* The stages are OLD, its joint with NEW, NEW, and so on. Sets of those three sets are bits too. */
#ifdef LAST
#define FINAL 4
#else
#define FINAL (OLD == NEW -> 0 : 2)
#define LAST NEW
#endif
#define SETS(stage) (BIT((stage) / 2) | BIT(((stage) + 1) / 2))
#define MAJORITIES(set) (MOST(set, OLD) | MOST(set, NEW) << 1 | MOST(set, LAST) << 2)
#define QUORUM(set, sets) ((MAJORITIES(set) & (sets)) == (sets))
#define EITHER(set, stage) (MAJORITIES(set) & SETS(stage))
#define MEMBERS(stage) \
  (HAS(SETS(stage), 0) * OLD | HAS(SETS(stage), 1) * NEW | HAS(SETS(stage), 2) * LAST)

#define OPEN 0
#define DOWN 1
#define SHUT 2

/* A lineage of 0 is no mark. Promises are counted, and 0 is a mark that has not passed the gate. */
typedef Mark { byte lineage, predecessor, holders, needed, promises, stage, held[SUBJECTS], passed[SUBJECTS] }
typedef Disk { byte promises; Mark stop }
typedef Subject {
  byte state, promises;
  Mark elsewhere;       /* in the memory of the machine that it is not on */
  Disk disk, copy;
  byte witnesses;       /* the nodes that its survey found to have passed their gate */
  byte heard, backers;  /* those that answered, and those that confirmed its lineage */
  byte starting;        /* the lineage of the other subject, if that answered from behind its gate */
  byte holders, needed; /* from the same answer */
  byte sets, others;    /* the sets that its open backers have had, and that a starting one has */
  byte told[N]          /* the other subject's lineage, according to each backer */
}

Mark mark[N]; /* in the memory of the machine that each node is on */
Subject subject[SUBJECTS];
byte lineages[SUBJECTS], starts;
byte committed; /* the stage */
byte changed;   /* the nodes that have acknowledged the next stage */
Mark none;
hidden Mark spare;
hidden byte j, seen;

#ifdef HEARSAY
typedef Inquiry { byte lineage, vouchers, sets }
Inquiry inquiry[N];
byte surveyed;   /* the nodes that the first has asked in their present runs */
byte secondHand; /* those whose lineage of it is from others */
byte weak;       /* those of its backers that said so */
byte forgettings;

inline endInquiry(i) { inquiry[i].lineage = 0; inquiry[i].vouchers = 0; inquiry[i].sets = 0 }

/* A survey's witnesses answer twice, so all of them ran at one moment after their first answers. */
inline endRun(i) {
  endInquiry(i); surveyed = surveyed & ~BIT(i);
#ifndef ASKED_ONCE
  subject[0].witnesses = subject[0].witnesses & ~BIT(i); subject[0].heard = subject[0].heard & ~BIT(i)
#endif
}
#define WITH_HEARSAY(statements) statements
#define FIRST_HAND(s) (s == 0 -> ~weak : 255)
#else
#define WITH_HEARSAY(statements) skip
#define FIRST_HAND(s) 255
#endif

#define ME subject[s]
#define OTHER (SUBJECTS - 1 - s)
#define RUN(i) ((i) < SUBJECTS -> subject[(i) % SUBJECTS].state : OPEN)
#define CURRENT(s) (mark[s].promises > 0 && subject[s].disk.promises >= mark[s].promises)

inline assign(to, from) {
  to.lineage = from.lineage; to.predecessor = from.predecessor; to.holders = from.holders;
  to.needed = from.needed; to.promises = from.promises; to.stage = from.stage;
  to.held[0] = from.held[0]; to.held[SUBJECTS - 1] = from.held[SUBJECTS - 1];
  to.passed[0] = from.passed[0]; to.passed[SUBJECTS - 1] = from.passed[SUBJECTS - 1]
}

inline forgetPeers(m) {
  m.held[0] = 0; m.held[SUBJECTS - 1] = 0; m.passed[0] = 0; m.passed[SUBJECTS - 1] = 0
}

inline promise(s) { ME.promises++; ME.disk.promises = ME.promises; mark[s].promises = ME.promises }

inline endSurvey(s) {
  for (j : 0 .. N - 1) { ME.told[j] = 0 }
  ME.witnesses = 0; ME.heard = 0; ME.backers = 0; ME.starting = 0; ME.holders = 0; ME.needed = 0;
  ME.sets = 0; ME.others = 0; WITH_HEARSAY(weak = (s == 0 -> 0 : weak))
}

/* ---- While a node runs ---- */

#define PULSE(i, s) :: d_step { \
  i != s && RUN(i) != DOWN && subject[s].state == OPEN \
  && (mark[i].held[s] != mark[s].lineage || mark[i].passed[s]) -> \
  mark[i].held[s] = mark[s].lineage; mark[i].passed[s] = 0; \
  WITH_HEARSAY(secondHand = secondHand & ~(s == 0 -> BIT(i) : 0)) }

/* That the final stage commits would only take choices away. */
#define COUNTS(next) (next > committed && next < FINAL)
inline change(i, next) {
#ifndef NO_PASSED
  for (j : 0 .. SUBJECTS - 1) {
    mark[i].passed[j] = (mark[i].held[j] -> mark[i].passed[j] | SETS(mark[i].stage) : 0)
  };
#endif
  WITH_HEARSAY(endInquiry(i));
  mark[i].stage = next; changed = changed | (COUNTS(next) -> BIT(i) : 0);
  if
  :: QUORUM(changed, SETS(committed + 1)) -> committed++; changed = 0
  :: else
  fi;
  if
  :: i < SUBJECTS -> seen = i % SUBJECTS; promise(seen)
  :: else
  fi
}
#define CHANGE(i, next) :: d_step { \
  RUN(i) == OPEN && next <= committed + 1 \
  && (mark[i].stage < next || (COUNTS(next) && !HAS(changed, i))) -> change(i, next) }

/* ---- While it is down ---- */

inline crash(s) { ME.state = DOWN; endSurvey(s); WITH_HEARSAY(endRun(s)) }

inline stopInOrder(s, set) {
  crash(s);
  assign(ME.disk.stop, mark[s]); forgetPeers(ME.disk.stop);
  ME.disk.stop.holders = set; mark[s].holders = set;
#ifdef HALF_ON_DISK
  ME.disk.stop.needed = SIZE(set) - SIZE(set) / 2;
#else
  ME.disk.stop.needed = SIZE(set) / 2 + 1;
#endif
  mark[s].needed = SIZE(set) - SIZE(set) / 2;
  mark[s].predecessor = mark[s].lineage; lineages[s]++; mark[s].lineage = lineages[s]
}

inline move(s) { assign(spare, mark[s]); assign(mark[s], ME.elsewhere); assign(ME.elsewhere, spare) }

inline copyDisk(to, from) { to.promises = from.promises; assign(to.stop, from.stop) }

inline start(s) {
  starts++; ME.state = SHUT;
  if
  :: mark[s].lineage && (!ME.disk.stop.lineage || mark[s].promises >= ME.disk.stop.promises)
  :: else ->
     assign(mark[s], ME.disk.stop);
     mark[s].predecessor = mark[s].lineage; lineages[s]++; mark[s].lineage = lineages[s]
  fi;
  assign(ME.disk.stop, none)
}

/* ---- The gate ---- */

inline answer(i, s) {
  ME.heard = ME.heard | BIT(i);
  WITH_HEARSAY(surveyed = surveyed | (s == 0 -> BIT(i) & HEARSAY : 0));
  WITH_HEARSAY(weak = weak | (s == 0 -> BIT(i) & secondHand : 0));
  ME.witnesses = ME.witnesses | (RUN(i) == OPEN -> BIT(i) : 0);
  seen = mark[i].held[s] && (mark[i].held[s] == mark[s].lineage || mark[i].held[s] == mark[s].predecessor);
#ifndef NO_SPENDING
  mark[i].held[s] = (seen -> mark[s].lineage : 0);
  mark[i].passed[s] = (seen -> mark[i].passed[s] : 0);
#endif
  if
  :: seen && (RUN(i) == OPEN || CURRENT(i % SUBJECTS)) ->
     ME.backers = ME.backers | BIT(i);
     if
     :: RUN(i) == SHUT -> ME.starting = mark[i].lineage; ME.holders = mark[i].holders; ME.needed = mark[i].needed;
        ME.others = ME.others | SETS(mark[i].stage) | mark[i].passed[s] | mark[s].passed[OTHER]
     :: else -> ME.sets = ME.sets | SETS(mark[i].stage) | mark[i].passed[s];
        ME.others = ME.others | (SUBJECTS > 1 -> mark[i].passed[OTHER] : 0)
     fi;
     ME.told[i] = (SUBJECTS > 1 -> mark[i].held[OTHER] : 0)
  :: else
  fi
}
#define ANSWER(i, s) :: d_step { \
  i != s && RUN(i) != DOWN && subject[s].state == SHUT && !HAS(subject[s].heard, i) -> answer(i, s) }

inline pass(s) {
  endSurvey(s); ME.state = OPEN;
  mark[s].predecessor = 0; mark[s].holders = 0; mark[s].needed = 0; promise(s)
}

/*
 * From the leader or from everyone, under any members that a leader may have. Its floor holds any
 * entry whose acknowledgement can still count, so under the old members its own no longer does.
 */
inline passOtherwise(s, next) {
  changed = changed & ~(next == committed -> BIT(s) : 0);
#ifndef SAME_LINEAGE
  lineages[s]++; mark[s].lineage = lineages[s];
#endif
  forgetPeers(mark[s]); mark[s].stage = next; pass(s)
}
#define SURVEYED(s, stage) \
  (!EITHER(~subject[s].witnesses, stage) || (MEMBERS(stage) & ~subject[s].heard) == BIT(s))
#define MAY_LEAD(stage) \
  (stage <= FINAL && (stage == committed || (stage == committed + 1 && (changed || stage == FINAL))))
#define OTHERWISE(s, stage) :: d_step { \
  subject[s].state == SHUT && MAY_LEAD(stage) && SURVEYED(s, stage) -> passOtherwise(s, stage) }

/* A backer that is starting counts only if this node and its other backers confirm it. */
#ifdef NO_MUTUAL
#define MUTUAL(s) true
#else
#define SECONDS(i, s) \
  (i >= N || !HAS(subject[s].backers, i) || subject[s].told[i % N] == subject[s].starting)
#define MUTUAL(s) (mark[s].held[1 - s] == subject[s].starting \
  && SECONDS(2, s) && SECONDS(3, s) && SECONDS(4, s) && SECONDS(5, s) \
  && SIZE((subject[s].backers | BIT(s)) & subject[s].holders) >= subject[s].needed)
#endif
#if SUBJECTS == 1
#define BACKERS(s) subject[s].backers
#else
#define BACKERS(s) (subject[s].backers & ~(subject[s].starting && !MUTUAL(s) -> BIT(1 - s) : 0))
#endif
#ifdef NO_MEMBERS
#define NEEDED_SETS(s) SETS(0)
#else
#define NEEDED_SETS(s) (SETS(mark[s].stage) | subject[s].sets \
  | (subject[s].starting && BACKERS(s) == subject[s].backers -> subject[s].others : 0))
#endif
#ifdef NO_HOLDERS
#define HELD(s) true
#elif defined(HEARSAY_HOLDS)
#define HELD(s) (SIZE(BACKERS(s) & mark[s].holders) >= mark[s].needed)
#else
#define HELD(s) (SIZE(BACKERS(s) & FIRST_HAND(s) & mark[s].holders) >= mark[s].needed)
#endif
#if defined(NO_PEERS)
#define PROVEN(s) (CURRENT(s) && !mark[s].predecessor)
#elif defined(NO_COMPARISON)
#define PROVEN(s) (mark[s].promises && HELD(s) && QUORUM(BACKERS(s) | BIT(s), NEEDED_SETS(s)))
#else
#define PROVEN(s) (CURRENT(s) && HELD(s) && QUORUM(BACKERS(s) | BIT(s), NEEDED_SETS(s)))
#endif

/* ---- A lineage at second hand ---- */

#ifdef NO_BAR
#define BARRED 0
#else
#define BARRED surveyed
#endif
#define MAY_INQUIRE(i) (HAS(HEARSAY & ~BARRED, i) && RUN(i) == OPEN && !mark[i].held[0])
#define VOUCH(k, i) :: d_step { MAY_INQUIRE(i) && RUN(k) == OPEN && mark[k].held[0] -> \
  seen = inquiry[i].lineage == mark[k].held[0]; inquiry[i].lineage = mark[k].held[0]; \
  inquiry[i].vouchers = seen * inquiry[i].vouchers | BIT(k); \
  inquiry[i].sets = seen * inquiry[i].sets | SETS(mark[i].stage) | SETS(mark[k].stage) | mark[k].passed[0] }
#ifdef ONE_VOUCHER
#define VOUCHED(i) true
#else
#define VOUCHED(i) QUORUM(inquiry[i].vouchers | 1, inquiry[i].sets)
#endif
#define INQUIRE(i) EACH(VOUCH, i) \
  :: d_step { MAY_INQUIRE(i) && inquiry[i].lineage && VOUCHED(i) -> secondHand = secondHand | BIT(i); \
       mark[i].held[0] = inquiry[i].lineage; mark[i].passed[0] = inquiry[i].sets; endInquiry(i) } \
  :: d_step { HAS(HEARSAY, i) && i >= SUBJECTS && forgettings < SIZE(HEARSAY) -> \
       forgettings++; forgetPeers(mark[i]); secondHand = secondHand & ~BIT(i); endRun(i) }

#define IS_DOWN(s) (subject[s].state == DOWN)
#define MAY_STOP(s) (subject[s].state != DOWN && starts < STARTS)
#define STOP(s, set) :: d_step { MAY_STOP(s) && subject[s].state == OPEN -> stopInOrder(s, (set) & ~BIT(s)) }
#ifdef ONLY_MOVES /* a smaller search: each restart is on the other machine, which has its own disk */
#define RESTARTS(s) :: d_step { MAY_STOP(s) && subject[s].state == OPEN -> \
  crash(s); move(s); seen = subject[s].disk.promises; \
  subject[s].disk.promises = subject[s].copy.promises; subject[s].copy.promises = seen; start(s) }
#else
#define RESTARTS(s) STOP(s, OLD) STOP(s, 7) \
  :: d_step { MAY_STOP(s) -> crash(s) } \
  :: d_step { IS_DOWN(s) && starts < STARTS -> start(s) } \
  :: d_step { IS_DOWN(s) -> assign(mark[s], none) } \
  :: d_step { IS_DOWN(s) -> move(s) } \
  :: d_step { IS_DOWN(s) -> copyDisk(subject[s].copy, subject[s].disk) } \
  :: d_step { IS_DOWN(s) -> copyDisk(subject[s].disk, subject[s].copy) }
#endif

#define EACH(STEP, k) STEP(0, k) STEP(1, k) STEP(2, k) STEP3(STEP, k) STEP4(STEP, k) STEP5(STEP, k)
#if N > 3
#define STEP3(STEP, k) STEP(3, k)
#else
#define STEP3(STEP, k)
#endif
#if N > 4
#define STEP4(STEP, k) STEP(4, k)
#else
#define STEP4(STEP, k)
#endif
#if N > 5
#define STEP5(STEP, k) STEP(5, k)
#else
#define STEP5(STEP, k)
#endif

#ifdef NEVER_ACROSS
#define MAY_PASS(s) (NEEDED_SETS(s) == SETS(mark[s].stage))
#else
#define MAY_PASS(s) true
#endif

#define LIFE(s) \
  :: d_step { subject[s].state == SHUT && PROVEN(s) -> \
       assert(subject[s].disk.promises == subject[s].promises); assert(MAY_PASS(s)); pass(s) } \
  OTHERWISE(s, 0) OTHERWISE(s, 1) OTHERWISE(s, 2) OTHERWISE(s, 3) OTHERWISE(s, 4) \
  EACH(ANSWER, s) EACH(PULSE, s) RESTARTS(s)

active proctype cluster() {
  byte a, b;
  d_step {
    for (a : 0 .. SUBJECTS - 1) {
      lineages[a] = 1; mark[a].lineage = 1; promise(a);
      for (b : 0 .. N - 1) { mark[b].held[a] = (b != a) }
    };
    a = 0; b = 0
  }
  do
  LIFE(0)
#if SUBJECTS == 2
  LIFE(1)
#endif
#ifdef HEARSAY
  INQUIRE(1) INQUIRE(2) INQUIRE(3)
#if N > 4
  INQUIRE(4)
#endif
#endif
#if OLD != NEW
  EACH(CHANGE, 1) EACH(CHANGE, 2)
#endif
#if NEW != LAST
  EACH(CHANGE, 3) EACH(CHANGE, 4)
#endif
  od
}
