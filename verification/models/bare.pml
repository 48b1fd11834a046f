/*
 * The reboots of a bare majority (RestartMark and MarkProof). It adds to mark.pml, which has the
 * other rules of the mark. A node that passes its gate on its mark must have its latest disk.
 *
 * The first N / 2 + 1 nodes stop or crash. They start again with their memory, without it, from a
 * copy of the disk of their first stop, or on a second machine. The other nodes keep running, and may
 * go unheard. Two of those share a site, and so hear the same. Each round of a survey takes one step.
 *
 * Assumed: the nodes that have had another disk, and not passed their gate since, are never a majority.
 *
 * COPIED and MOVED are the sets of nodes, as bits, that may use a copy and a second machine.
 *
 * holds: -DN=3 -DSTARTS=3 -DCOPIED=3 -DMOVED=3 -DANY_STOP
 * holds: -DN=3 -DSTARTS=4 -DCOPIED=1 -DMOVED=2
 * holds: -DN=5 -DCOPIED=3 -DMOVED=0 -DTWO_RESTART
 * fails: -DN=3 -DSTARTS=2 -DCOPIED=0 -DMOVED=0 -DNEVER_KEPT
 * fails: -DN=3 -DSTARTS=4 -DCOPIED=0 -DMOVED=2 -DKEPT_AGAIN
 * fails: -DN=3 -DSTARTS=4 -DCOPIED=1 -DMOVED=2 -DUNKNOWN_STAND_IN
 * fails: -DN=5 -DCOPIED=3 -DMOVED=0 -DTWO_RESTART -DANY_MARK
 *
 * NEVER_KEPT  no rule is taken out: it fails once a node passes by way of a kept lineage
 * KEPT_AGAIN  a start leaves the kept lineages on the disk, so a power cut revives a spent one
 * ANY_MARK    a kept lineage makes a holder of a mark that is not unanimous
 * UNKNOWN_STAND_IN  every member's answer is enough, though one could still go back to its old machine
 */
#define BARE (N / 2 + 1)
#define BIT(k) (1 << (k))
#define ALL (BIT(N) - 1)
#define HAS(set, k) (((set) >> (k)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))

#define OPEN 0
#define DOWN 1
#define SHUT 2

typedef Mark { byte lineage, predecessor, holders, needed, unanimous, promises, held[3], kept }
typedef Disk { byte promises; Mark stop }

Mark mark[N], otherMark[BARE], none;
Disk disk[BARE], otherDisk[BARE], copy[BARE];
byte state[N], promises[BARE], lineages[BARE];
byte lost, starts;
hidden Mark spare;
hidden byte j, k, sure, holding, byKept, met;

inline assign(to, from) {
  to.lineage = from.lineage; to.predecessor = from.predecessor; to.holders = from.holders;
  to.needed = from.needed; to.unanimous = from.unanimous; to.promises = from.promises;
  to.held[0] = from.held[0]; to.held[1] = from.held[1]; to.held[2] = from.held[2]; to.kept = from.kept
}
inline swap(one, other) { assign(spare, one); assign(one, other); assign(other, spare) }
inline forgetPeers(m) { m.held[0] = 0; m.held[1] = 0; m.held[2] = 0; m.kept = 0 }
inline succeed(s) { mark[s].predecessor = mark[s].lineage; lineages[s]++; mark[s].lineage = lineages[s] }

inline crash(s) { state[s] = DOWN; starts++ }

/* The holders are the rest of the bare majority, or else every other node. */
inline stopInOrder(s, bare) {
  crash(s);
  mark[s].holders = (bare -> BIT(BARE) - 1 : ALL) & ~BIT(s); mark[s].unanimous = bare;
  mark[s].needed = N / 2;
  assign(disk[s].stop, mark[s]);
  for (j : 0 .. BARE - 1) { disk[s].stop.held[j] = (bare && !HAS(mark[s].kept, j) -> mark[s].held[j] : 0) };
  disk[s].stop.kept = bare * mark[s].holders; disk[s].stop.needed = N / 2 + !bare;
#ifdef ANY_MARK
  mark[s].needed = SIZE(mark[s].holders) / 2;
#endif
  succeed(s);
  if
  :: !copy[s].promises -> copy[s].promises = disk[s].promises; assign(copy[s].stop, disk[s].stop)
  :: else
  fi
}

inline start(s) {
  state[s] = SHUT;
  if
  :: mark[s].lineage && mark[s].promises >= disk[s].stop.promises
  :: else -> assign(mark[s], disk[s].stop); succeed(s)
  fi;
#ifndef KEPT_AGAIN
  forgetPeers(disk[s].stop)
#endif
}

inline ask(s, i) {
  sure = mark[i].held[s] && (mark[i].held[s] == mark[s].lineage || mark[i].held[s] == mark[s].predecessor);
  mark[i].held[s] = sure * mark[s].lineage
}

inline pass(s) {
  state[s] = OPEN; lost = lost & ~BIT(s); assign(disk[s].stop, none);
  mark[s].predecessor = 0; mark[s].holders = 0; mark[s].needed = 0; mark[s].unanimous = 0;
  promises[s]++; disk[s].promises = promises[s]; mark[s].promises = promises[s]
}

/* Each starting node of the set has a current disk, is confirmed by all the rest, and has its holders. */
inline judge(set) {
  sure = true; byKept = false;
  for (j : 0 .. BARE - 1) {
    if
    :: HAS(set, j) && state[j] == SHUT ->
       holding = 0;
       for (k : 0 .. N - 1) {
         if
         :: HAS(set, k) && k != j ->
            sure = sure && mark[k].held[j] == mark[j].lineage; byKept = byKept || HAS(mark[k].kept, j);
            holding = holding + (HAS(mark[j].holders, k) && (mark[j].unanimous || !HAS(mark[k].kept, j)))
         :: else
         fi
       };
       sure = sure && holding >= mark[j].needed && mark[j].promises && disk[j].promises >= mark[j].promises
    :: else
    fi
  }
}

#ifdef NEVER_KEPT
#define MAY_PASS !byKept
#else
#define MAY_PASS true
#endif
#ifdef TWO_RESTART /* a smaller search: two nodes of five each stop once, and later crash once */
#define MAY_STOP (s < 2 && state[s] == OPEN && promises[s] <= 2)
#define FIRST(is) ((promises[s] == 1) == is)
#else
#define MAY_STOP (starts < STARTS)
#define FIRST(is) true
#endif

#define WHERE(P) (P(0) | P(1) << 1 | P(2) << 2 | (N == 5) * (P(N - 2) << 3 | P(N - 1) << 4))
#define IS_DOWN(i) (state[i] == DOWN)
#define IS_OPEN(i) (state[i] == OPEN)
#define HOLDS_ANOTHER(i) (i != s && mark[i].held[j] && mark[i].held[j] != mark[j].lineage)

inline survey(s, set) {
  for (j : 0 .. N - 1) { if :: HAS(set, j) && j != s -> ask(s, j) :: else fi };
  judge(set);
  if
  :: sure && SIZE(set) >= BARE -> assert(disk[s].promises == promises[s]); assert(MAY_PASS); pass(s)
  :: else ->
     sure = set == ALL;
#ifndef UNKNOWN_STAND_IN
     for (j : 0 .. BARE - 1) { k = WHERE(HOLDS_ANOTHER); sure = sure && (state[j] == OPEN || SIZE(k) + 1 < BARE) };
#endif
     k = WHERE(IS_OPEN) & set;
     if
     :: sure || SIZE(k) >= BARE -> forgetPeers(mark[s]); succeed(s); pass(s)
     :: else
     fi
  fi
}

inline pulse(s, set) {
  for (j : 0 .. N - 1) {
    if
    :: HAS(set, j) && j != s -> mark[j].held[s] = mark[s].lineage; mark[j].kept = mark[j].kept & ~BIT(s)
    :: else
    fi
  };
  skip
}

#define MEET(set) :: d_step { HAS(set, s) && !(WHERE(IS_DOWN) & set) \
  && (state[s] == SHUT || set == ALL || set == BIT(BARE) - 1) -> met = set; \
  if :: state[s] == SHUT -> survey(s, met) :: else -> pulse(s, met) fi }

proctype node(byte s) {
  do
  MEET(3) MEET(5) MEET(6) MEET(7)
#if N == 5
  MEET(25) MEET(26) MEET(27) MEET(28) MEET(29) MEET(30) MEET(31)
#endif
  :: d_step { MAY_STOP && state[s] == OPEN && FIRST(true) -> stopInOrder(s, true) }
#ifdef ANY_STOP
  :: d_step { MAY_STOP && state[s] == OPEN -> stopInOrder(s, false) }
#endif
  :: d_step { MAY_STOP && state[s] != DOWN && FIRST(false) -> crash(s); skip }
  :: d_step { state[s] == DOWN -> start(s) }
  :: d_step { state[s] == DOWN -> assign(mark[s], none); start(s) }
  :: d_step { state[s] == DOWN && SIZE(lost | BIT(s)) < BARE && HAS(COPIED, s) && copy[s].promises -> lost = lost | BIT(s);
       disk[s].promises = copy[s].promises; assign(disk[s].stop, copy[s].stop); assign(mark[s], none); start(s) }
  :: d_step { state[s] == DOWN && SIZE(lost | BIT(s)) < BARE && HAS(MOVED, s) -> lost = lost | BIT(s);
       swap(mark[s], otherMark[s]); swap(disk[s].stop, otherDisk[s].stop);
       j = disk[s].promises; disk[s].promises = otherDisk[s].promises; otherDisk[s].promises = j; start(s) }
  od
}

init {
  byte a, b;
  atomic {
    for (a : 0 .. BARE - 1) {
      succeed(a); pass(a);
      for (b : 0 .. N - 1) { mark[b].held[a] = (b != a) };
      run node(a)
    }
  }
}
