/*
 * The leader's test of lag, for one host in a storm. lease.pml grants every request, so safety holds
 * whatever this test allows. It decides who works, and whom receipts wait for.
 *
 * A tick is half a second, and each has one revoke, whose position is its time. The host asks in each
 * tick, naming its position, and the request takes `up` ticks. A lease travels with the feed, and is
 * usable once the table has the position at which it was granted. The feed is at most `down` ticks
 * late, and uneven within that. At any moment it may break for good: it then stops, or trails by more
 * than a lease.
 *
 * The claims: a host whose two ways take two seconds together always has 1.5 s of a lease. Soon after
 * its feed breaks, no receipt waits for it. And with a lease, it lacks no revoke that is a lease old.
 *
 * holds:
 * fails: -DALLOW_ONE_SECOND
 * fails: -DALLOW_ANY_LAG
 * fails: -DALLOW_MORE_THAN_A_LEASE
 * fails: -DLEASE_BEFORE_FEED
 */

#define LEASE 7
#define USEFUL 3
#define FENCE_WAIT 9
#define WAYS 4 /* the longest round trip that is promised to work */
#define SETTLED 9 /* later ticks bring nothing new while the feed is whole */
#define END (SETTLED + LEASE + FENCE_WAIT + 1)

#if defined(ALLOW_ONE_SECOND)
#define ALLOWED 2
#elif defined(ALLOW_ANY_LAG)
#define ALLOWED END
#elif defined(ALLOW_MORE_THAN_A_LEASE)
#define ALLOWED (LEASE + 1)
#else
#define ALLOWED (LEASE - USEFUL)
#endif

byte now, up, down;
byte position;        /* of the host's table */
byte named[WAYS + 1]; /* the positions in the latest requests, by their age */
bool granted[END + 1]; /* by the time of the grant, until the host has used it */
byte lease_ends = LEASE, wait_ends = FENCE_WAIT;
byte broken_at;
bool trails;

inline feed() {
  do
  :: broken_at == 0 && position < now -> position++
  :: broken_at == 0 && now - position <= down -> break
  :: broken_at > 0 ->
     position = (trails && now - position > LEASE + 1 -> position + 1 : position);
     break
  od
}

inline ask() {
  i = WAYS;
  do
  :: i > 0 -> named[i] = named[i - 1]; i--
  :: else -> break
  od;
  named[0] = position
}

inline judge() {
  if
  :: now >= up && now - named[up] <= ALLOWED -> granted[now] = true; wait_ends = now + FENCE_WAIT
  :: else
  fi
}

inline use() {
  for (i : 0 .. now) {
    if
#ifdef LEASE_BEFORE_FEED
    :: granted[i] ->
#else
    :: granted[i] && i <= position ->
#endif
       granted[i] = false;
       lease_ends = i - up + LEASE
    :: else
    fi
  }
  i = 0
}

init {
  byte i;
  select (up : 0 .. WAYS);
  select (down : 0 .. WAYS - up);
  do
  :: atomic {
       now < (broken_at > 0 -> END : SETTLED) ->
       now++;
       if
       :: broken_at == 0 -> broken_at = now; if :: trails = true :: true fi
       :: true
       fi;
       feed();
       ask();
       judge();
       use();
       assert(broken_at > 0 || lease_ends - now >= USEFUL);
       assert(broken_at == 0 || now < broken_at + LEASE + FENCE_WAIT || wait_ends <= now);
       assert(lease_ends <= now || now - position <= LEASE)
     }
  :: else -> break
  od
}
