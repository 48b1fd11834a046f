/*
 * What ends a worker that is paused inside an effect. The worker, its agent and any helper may all be
 * frozen, together or not, and thaw in any order. The host may be suspended, in which case the kernel
 * fires the boot clock's timers before any process runs again.
 *
 * The claim: nothing lands once the lease is out and the time allowed for the kill has passed.
 * verification/models/check runs each line below. The worker's own timer holds. Each switch is a way of letting the
 * agent spare a worker none of whose grants was revoked.
 *
 * holds:
 * fails: -DAGENT_KILLS
 * fails: -DHELPER_DIES
 * fails: -DTIMER_STOPS
 * fails: -DSOCKET_TIMER
 */

bool late, dead, stopped, helper_dead;

active proctype Kernel() {
  bool suspended;
  if :: suspended = true :: true fi;
  d_step {
#if defined(AGENT_KILLS)
    skip;
#elif defined(HELPER_DIES)
    helper_dead = true;
#elif defined(TIMER_STOPS)
    stopped = true;
#elif defined(SOCKET_TIMER)
    dead = !suspended; /* its clock does not count a suspend */
#else
    dead = true;
#endif
    late = true
  }
}

active proctype Worker() {
  atomic { !dead && !stopped -> assert(!late) }
}

/* Whoever paused the worker resumes it. */
active proctype Operator() {
  stopped = false
}

#ifdef AGENT_KILLS
active proctype Agent() {
  late -> dead = true
}
#endif

/* Its exit closes a pipe, on which the kernel kills the worker. To exit it has to be scheduled. */
active proctype Helper() {
  helper_dead -> dead = true
}
