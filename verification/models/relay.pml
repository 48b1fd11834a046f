/*
 * A feeder answers for its hosts, and its node passes that on to the leader.
 *
 * The feeder's summary gives the lowest position of its list, and sometimes each host's own. The
 * node keeps only the newest, and sends it under a version of its own, with the places of withdrawn
 * hosts left blank. What the node sends is lost, repeated and late. Meanwhile the feeder makes its
 * list anew in another order, and host 0 is withdrawn, and lies from then on. summary.pml adds
 * exceptions, rosters and elections.
 *
 * The claim: the leader never takes a host to be further than it is.
 *
 * holds:
 * fails: -DNODE_KEEPS_ANSWERS_OF_OLD_LIST
 * fails: -DLEADER_KEEPS_ANSWERS_OF_OLD_LIST
 * fails: -DCHECK_WITHDRAWAL_ONLY_IN_NEW_LIST
 * fails: -DBLANK_UNDER_OLD_VERSION
 */

#define LAST 2
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

byte truth[2], seat[2];
bool withdrawn;

/* Place i of a list is host i ^ swapped. An answer of 0 is none. */
typedef Summary { byte version; bit swapped; bool blank; byte least; byte answers[2] }

bit feeders_swapped, relisted;
Summary node, net, leader;
byte known[2];

#define SAID(h) (h == 0 && leader.blank -> 0 : MAX(leader.least, leader.answers[h ^ leader.swapped]))

inline feeder_sends(new_list) {
  node.least = MIN(seat[0], seat[1]);
  if
  :: node.answers[feeders_swapped] = seat[0]; node.answers[1 ^ feeders_swapped] = seat[1]
#ifdef NODE_KEEPS_ANSWERS_OF_OLD_LIST
  :: skip
#else
  :: !new_list
#endif
  :: node.answers[0] = 0; node.answers[1] = 0
  fi;
  if :: new_list -> node.version++; node.swapped = feeders_swapped; node.blank = withdrawn :: else fi
}

inline node_sends() {
#ifndef CHECK_WITHDRAWAL_ONLY_IN_NEW_LIST
  if
  :: withdrawn && !node.blank ->
#ifndef BLANK_UNDER_OLD_VERSION
    node.version++;
#endif
    node.blank = true
  :: else
  fi;
#endif
  net.version = node.version; net.swapped = node.swapped; net.blank = node.blank;
  net.least = node.least; net.answers[0] = node.answers[0]; net.answers[1] = node.answers[1]
}

inline leader_reads() {
  if
  :: net.version > leader.version ->
#ifndef LEADER_KEEPS_ANSWERS_OF_OLD_LIST
    leader.answers[0] = 0; leader.answers[1] = 0;
#endif
    leader.version = net.version; leader.swapped = net.swapped; leader.blank = net.blank
  :: else
  fi;
  leader.least = net.least;
  if
  :: net.answers[0] + net.answers[1] > 0 -> leader.answers[0] = net.answers[0]; leader.answers[1] = net.answers[1]
  :: else
  fi;
  known[0] = MAX(known[0], SAID(0));
  known[1] = MAX(known[1], SAID(1))
}

active proctype Fleet() {
  do
  :: atomic {
      if
      :: truth[0] < LAST -> truth[0]++
      :: truth[1] < LAST -> truth[1]++
      :: seat[0] = (withdrawn -> LAST : truth[0])
      :: seat[1] = truth[1]
      :: withdrawn = true
      :: feeder_sends(false)
      :: !relisted -> relisted = true; feeders_swapped = 1; feeder_sends(true)
      :: true -> node_sends()
      :: true -> leader_reads()
      fi;
      assert(known[0] <= truth[0] && known[1] <= truth[1])
    }
  od
}
