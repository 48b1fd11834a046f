/*
 * One grant's number across a recovery. Before it, and in its gap, the number passes through lives,
 * each of which may be another patient's. Afterwards its grant is revoked and granted at will, and
 * the number may be offered to others. A ticket counts as revoked once the cell has passed its
 * stamp. recovery.pml checks that no ticket of the gap works.
 *
 * The claims: no ticket of the gap counts as revoked, and every older one does once it has ended.
 * verification/models/check runs each line below.
 *
 * holds:
 * fails: -DRAISE_SPENT_CELL
 * fails: -DGRANT_ON_PINNED_NUMBER
 * fails: -DNEVER_RAISE
 */
#define MOST 5
#define BELOW(n) ((1 << n) - 1)

byte count, savedCount;
bool live, savedLive, recovered;

/* Bit s stands for the lost log's ticket with stamp s. */
byte issued, known, ended;

#if defined(RAISE_SPENT_CELL)
#define RISES true
#elif defined(NEVER_RAISE)
#define RISES (!recovered)
#else
#define RISES (live || !recovered)
#endif

#ifdef GRANT_ON_PINNED_NUMBER
#define USABLE true
#else
#define USABLE (!recovered)
#endif

active proctype run_log() {
  do
  :: d_step { !live && USABLE -> live = true; issued = (recovered -> issued : issued | 1 << count) }
  :: d_step {
      count < MOST ->
      ended = (recovered -> known : 0);
      count = (RISES -> count + 1 : count);
      live = false
    }
  :: d_step { !recovered -> savedCount = count; savedLive = live; known = issued }
  :: d_step { !recovered -> recovered = true; count = savedCount; live = savedLive }
  :: d_step {
      recovered ->
      assert((issued & ~known & BELOW(count)) == 0);
      assert((ended & ~BELOW(count)) == 0)
    }
  od
}
