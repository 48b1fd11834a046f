/*
 * A parent passes on its hosts' requests for leases in one message, and one entry answers them.
 *
 * Two hosts ask whenever they like, and either may die. The parent's message can be lost, or reach
 * the leader late and often. A lease runs for TERM from the moment at which its own host asked, and
 * the leader waits that long from each entry that names the host. lease.pml adds drift, guards and
 * elections.
 *
 * The claims: no host has a lease once the leader has waited it out, and a host is named only with a
 * request of its own.
 *
 * holds:
 * fails: -DANSWER_FROM_EARLIER_ENTRY
 * fails: -DONE_REQUEST_FOR_ALL
 * fails: -DRENEW_WHOLE_LIST
 */

#define END 5
#define TERM 2
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* A request's name is the moment of asking, and 0 is none. */
byte now = 1;
byte asked[2], gathered[2], message[2];
byte lease_ends[2], wait_ends[2];

inline grant(h) {
  if
#ifdef RENEW_WHOLE_LIST
  :: true ->
#else
  :: message[h] != 0 ->
#endif
    assert(asked[h] != 0);
    wait_ends[h] = now + TERM;
#ifdef ONE_REQUEST_FOR_ALL
    lease_ends[h] = MAX(message[0], message[1]) + TERM;
#else
    lease_ends[h] = MAX(lease_ends[h], message[h] + TERM);
#endif
    assert(lease_ends[h] <= asked[h] + TERM)
  :: else
  fi
}

inline ask(h) {
  asked[h] = now;
  gathered[h] = now;
#ifdef ANSWER_FROM_EARLIER_ENTRY
  if :: wait_ends[h] > now -> lease_ends[h] = now + TERM :: else fi
#endif
}

active proctype Fleet() {
  do
  :: atomic {
      if
      :: now < END -> now++
      :: ask(0)
      :: ask(1)
      :: message[0] = gathered[0]; message[1] = gathered[1]; gathered[0] = 0; gathered[1] = 0
      :: grant(0); grant(1)
      fi;
      assert(lease_ends[0] <= wait_ends[0] && lease_ends[1] <= wait_ends[1])
    }
  od
}
