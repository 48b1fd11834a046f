/*
 * A parent answers for its hosts with one position.
 *
 * The parent lists its hosts, with their rosters, under a version. A summary names that version,
 * one position, and the places in the list for which it does not speak. Summaries are lost,
 * repeated and reordered. Meanwhile a host enrols a component, holds a revoke with an open effect,
 * or reports by its other parent, the list is made anew in another order, and a new leader starts
 * with nothing.
 *
 * The claim: the leader never takes a host to be further than every member in its registry is.
 *
 * holds:
 * fails: -DIGNORE_LIST_VERSION
 * fails: -DFOLLOW_PAST_ENROLMENT
 * fails: -DTELL_EXCEPTION_ONCE
 * fails: -DRAISE_BEFORE_RELEASE
 * fails: -DCOUNT_HELD_REPORT
 * fails: -DANSWER_WITH_FIRST_HOST
 */

#define LAST 2
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* Only host 0 holds a revoke or enrols a component. */
byte scanned[2];
bool held;          /* an effect is open on the last revoke that host 0 scanned */
byte newcomer;      /* how far the component of roster 1 has stopped */
bit known, logged;  /* host 0's roster: as its agent knows it, and in the leader's registry */
#define TRUTH(h) (h == 1 -> scanned[1] : (logged && newcomer < scanned[0] - held -> newcomer : scanned[0] - held))

/* The parent. Place i of its list is host i ^ swapped. */
byte seat[2];
bool seat_held, seat_roster, told[2];
bit version, swapped, list_roster;

typedef Summary { bool sent; bit version; bool has_list; bit swapped; bit roster; byte through; bool except[2] }
Summary net[2];

/* The leader. */
byte own[2], through;
bool follows[2], has_list;
bit their_version, their_swapped, their_roster;
#define VIEW(h) (follows[h] -> MAX(own[h], through) : own[h])

inline release(h) { own[h] = VIEW(h); follows[h] = false }

#ifdef COUNT_HELD_REPORT
#define FITS(h, t) (seat[h] >= t && (h == 1 || seat_roster == list_roster))
#else
#ifdef ANSWER_WITH_FIRST_HOST
#define FITS(h, t) (h == 1 || (seat[0] >= t && !seat_held && seat_roster == list_roster))
#else
#define FITS(h, t) (seat[h] >= t && (h == 1 || (!seat_held && seat_roster == list_roster)))
#endif
#endif

inline mark(n, h, t) {
#ifdef TELL_EXCEPTION_ONCE
  net[n].except[h ^ swapped] = !FITS(h, t) && !told[h];
  told[h] = !FITS(h, t)
#else
  net[n].except[h ^ swapped] = !FITS(h, t)
#endif
}

inline send(n, t) {
  net[n].sent = true;
  net[n].version = version;
  net[n].through = t;
  if
  :: net[n].has_list = true; net[n].swapped = swapped; net[n].roster = list_roster
  :: net[n].has_list = false; net[n].swapped = 0; net[n].roster = 0
  fi;
  mark(n, 0, t);
  mark(n, 1, t)
}

inline release_if_excepted(n, h) {
  if :: net[n].except[h ^ their_swapped] -> release(h) :: else fi
}

inline follow(n, h) {
  if
  :: !net[n].except[h ^ their_swapped] && (h == 1 || their_roster == logged) -> follows[h] = true
  :: else
  fi
}

/* It takes summaries in any order, which the leader's check of their sequence only narrows. */
inline receive(n) {
  if
  :: net[n].has_list ->
    release(0); release(1);
    has_list = true;
    their_version = net[n].version; their_swapped = net[n].swapped; their_roster = net[n].roster
  :: else
  fi;
  if
#ifdef IGNORE_LIST_VERSION
  :: has_list ->
#else
  :: has_list && their_version == net[n].version ->
#endif
#ifdef RAISE_BEFORE_RELEASE
    through = net[n].through;
#endif
    release_if_excepted(n, 0); release_if_excepted(n, 1);
    through = net[n].through;
    follow(n, 0); follow(n, 1)
  :: else
  fi
}

active proctype Fleet() {
  do
  :: atomic {
      if
      :: scanned[0] < LAST && !held -> scanned[0]++; if :: held = true :: skip fi
      :: scanned[1] < LAST -> scanned[1]++
      :: held -> held = false
      :: !logged ->
#ifndef FOLLOW_PAST_ENROLMENT
        release(0);
#endif
        /* It is in no receipt of a revoke that the leader has heard of. */
        logged = true; newcomer = MAX(scanned[0], VIEW(0))
      :: logged && !known -> known = true
      :: known && newcomer < scanned[0] -> newcomer++
      :: !known || newcomer >= scanned[0] -> seat[0] = scanned[0]; seat_held = held; seat_roster = known
      :: seat[1] = scanned[1]
      :: own[1] = scanned[1] /* by the other parent */
      :: version == 0 -> version = 1; list_roster = seat_roster; if :: swapped = 1 :: skip fi
      :: send(0, 1)
      :: send(0, 2)
      :: send(1, 2)
      :: net[0].sent -> receive(0)
      :: net[1].sent -> receive(1)
      :: own[0] = 0; own[1] = 0; follows[0] = false; follows[1] = false; has_list = false
      fi;
      assert(VIEW(0) <= TRUTH(0) && VIEW(1) <= TRUTH(1))
    }
  od
}
