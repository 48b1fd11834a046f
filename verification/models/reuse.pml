/*
 * Two grants, each of either app, take turns with one number. Either may be granted and revoked, and so may
 * a whole app. The leader sees that a grant has ended, and its entry frees the number at any later time.
 * A host follows the feed late, and may have one effect open. A receipt waits for that effect only if its
 * revoke raised one of the effect's cells. Receipts are sealed in any order.
 *
 * The claims: a ticket is current exactly until a revoke covers its grant, every revoke counts in the epoch,
 * and no receipt is sealed while an effect that it covers is open or can begin. A recovery also needs the
 * number's own cell to rise between any two owners.
 * verification/models/check runs each line below.
 *
 * holds:
 * holds: -DONE_APP
 * fails: -DRESET_CELL
 * fails: -DNO_SEAL
 * fails: -DNO_EPOCH_CHECK
 * fails: -DNO_LIVE_CHECK
 * fails: -DNO_OFFSET
 * fails: -DNO_RAISE
 */

#define REVOKES 3
#define NONE 2
#define UNRAISED 3

#ifdef ONE_APP
#define APP(g) 0
#else
#define APP(g) (g)
#endif

/* The ledger. The cells are kept for each position, so that the host can read those of its own. */
byte position, owner = NONE, sealed, last_granted = NONE, cell_then;
byte cell[REVOKES + 1], app_cell[2 * (REVOKES + 1)];
short offset[2], granted_in[2] = -1;

/* The truth: each grant's epoch, the grants that each revoke covers, and the stamps issued to each. */
byte epoch[2], covers[REVOKES + 1], valid[2], stale[2], issued_at[2 * (2 * REVOKES + 1)];

/* The host, and its open effect: the grant, and the position at which its ticket was issued. */
byte host, effect = NONE, began;

/* The leader's entry on its way. */
byte planned = NONE, seen_position, seen_epoch;

#define ISSUED_AT(g, stamp) issued_at[2 * (stamp) + g]
#define APP_CELL(g, at) app_cell[2 * (at) + APP(g)]
#define STAMP(g, at) (cell[at] + APP_CELL(g, at))
#define EPOCH(g) (offset[g] + (owner == g -> cell[position] : 0) + APP_CELL(g, position))
#define LIVE(g) (granted_in[g] == EPOCH(g))
#define SEALED_THROUGH(p) ((~sealed & ((2 << (p)) - 2)) == 0)

inline next_position() {
  position++;
  cell[position] = cell[position - 1];
  app_cell[2 * position] = app_cell[2 * position - 2];
  app_cell[2 * position + 1] = app_cell[2 * position - 1];
  if :: owner == UNRAISED -> cell[position]++; owner = NONE :: else fi
}

inline cover(g) {
  epoch[g]++;
  covers[position] = covers[position] | 1 << g;
  stale[g] = stale[g] | valid[g];
  valid[g] = 0
}

active [2] proctype Grant() {
  byte g = _pid;
  do
  :: d_step {
      !LIVE(g) && (owner == g || owner == NONE) ->
#ifndef NO_OFFSET
      if :: owner == NONE -> offset[g] = offset[g] - cell[position] :: else fi;
#endif
      assert(last_granted == NONE || last_granted == g || cell[position] > cell_then);
      owner = g; last_granted = g; cell_then = cell[position];
      granted_in[g] = epoch[g];
      valid[g] = 1 << STAMP(g, position);
      ISSUED_AT(g, STAMP(g, position)) = position
    }
  :: d_step {
      position < REVOKES ->
      next_position();
      if :: owner == g -> cell[position]++ :: else -> offset[g]++ fi;
      cover(g)
    }
  :: d_step {
      position < REVOKES ->
      next_position();
      APP_CELL(g, position)++;
      cover(g);
      if :: APP(0) == APP(1) -> cover((1 - g)) :: else fi
    }
  :: d_step {
      planned == NONE && owner == g && !LIVE(g) ->
      planned = g; seen_position = position; seen_epoch = EPOCH(g)
    }
  :: d_step {
      effect == NONE && ((valid[g] | stale[g]) & 1 << STAMP(g, host)) ->
      effect = g; began = ISSUED_AT(g, STAMP(g, host));
      assert(!(stale[g] & 1 << STAMP(g, host)) || !SEALED_THROUGH(position))
    }
  :: d_step {
      assert(EPOCH(g) == epoch[g]);
      assert(valid[g] == 0 || (valid[g] == 1 << STAMP(g, position) && owner == g));
      assert(stale[g] < 1 << STAMP(g, position))
    }
  od
}

active proctype Log() {
  byte p;
  bool allowed;
  do
  :: d_step {
      planned != NONE ->
      allowed = true;
#ifndef NO_SEAL
      allowed = allowed && SEALED_THROUGH(seen_position);
#endif
#ifndef NO_EPOCH_CHECK
      allowed = allowed && EPOCH(planned) == seen_epoch;
#endif
#ifndef NO_LIVE_CHECK
      allowed = allowed && !LIVE(planned);
#endif
      if
      :: allowed ->
        offset[planned] = offset[planned] + cell[position];
#ifdef RESET_CELL
        cell[position] = 0;
#endif
#ifdef NO_RAISE
        owner = NONE
#else
        owner = (APP_CELL(planned, position) > 0 -> UNRAISED : NONE)
#endif
      :: else
      fi;
      planned = NONE; seen_position = 0; seen_epoch = 0; allowed = false
    }
  :: atomic {
      select(p : 1 .. REVOKES);
      if
      :: p <= host && (effect == NONE || p <= began || STAMP(effect, p) == STAMP(effect, p - 1)) ->
        assert(effect == NONE || p <= began || !(covers[p] & 1 << effect));
        sealed = sealed | 1 << p
      :: else
      fi;
      p = 0
    }
  :: d_step { host < position -> host++ }
  :: d_step { effect != NONE -> effect = NONE; began = 0 }
  od
}
