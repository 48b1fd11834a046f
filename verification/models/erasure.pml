/*
 * A purger sweeps a store and states that it holds nothing revoked through a position. Meanwhile a
 * worker commits copies, grants are revoked, the purger's table lags or is replaced, rows are locked,
 * and the store is restored from an old backup. A statement may reach the log late. Grant g is
 * revoked at position g + 1.
 *
 * The claim: while the log holds a statement without exceptions, the store has no copy of a grant
 * that was revoked through its position. verification/models/check runs each line below.
 *
 * holds:
 * fails: -DTABLE_ALONE
 * fails: -DRECEIPTS_ALONE
 * fails: -DPOSITION_AFTER_THE_SWEEP
 * fails: -DTABLE_CHECKED_ONCE
 * fails: -DLOCKED_ROWS_FORGOTTEN
 * fails: -DRESET_KEEPS_STATEMENTS
 * fails: -DNO_GENERATION
 */

#define GRANTS 2
#define MIN(a, b) ((a) < (b) -> (a) : (b))

/* The newest revoke, the last up to which all are complete, and the last in the purger's table. */
byte accepted, complete, table;

bool stored[GRANTS], locked[GRANTS], writing[GRANTS];

/* What the log holds of the store. */
byte generation, stated;

/* A statement on its way. */
bool sent;
byte sentThrough, sentGeneration;

bool replaced;

#define TRUE_OF_THE_STORE (!(stated > 0 && stored[0]) && !(stated > 1 && stored[1]))

#ifdef RESET_KEEPS_STATEMENTS
#define AFTER_A_RESET stated
#else
#define AFTER_A_RESET 0
#endif

#ifdef NO_GENERATION
#define IS_CURRENT true
#else
#define IS_CURRENT (sentGeneration == generation)
#endif

active [GRANTS] proctype worker() {
  do
  /* Its host may not have the revoke yet, but no write begins once the receipt is complete. */
  :: d_step { complete <= _pid && !writing[_pid] -> writing[_pid] = true }
  :: d_step { writing[_pid] -> writing[_pid] = false; stored[_pid] = true }
  :: d_step { locked[_pid] = !locked[_pid] }
  od
}

active proctype world() {
  do
  :: d_step { accepted < GRANTS -> accepted++ }
  :: d_step { complete < accepted && !writing[complete] -> complete++ }
  /* A receipt does not wait for a host whose lease has run out, and a purge needs no lease. */
  :: d_step { table < accepted -> table++ }
  :: d_step { !replaced -> replaced = true; table = 0 }
  /* The store is restored, and is reset before it serves again. */
  :: d_step { generation == 0 -> stored[0] = true; stored[1] = true; generation++; stated = AFTER_A_RESET }
  :: d_step { sent && IS_CURRENT && sentThrough > stated -> stated = sentThrough }
  :: assert(TRUE_OF_THE_STORE)
  od
}

active proctype purger() {
  byte through, began, g;
  bool clean;
  do
  :: d_step { began = generation; through = complete };
    d_step {
#if defined(TABLE_ALONE)
      through = table;
#elif !defined(RECEIPTS_ALONE)
      through = MIN(through, table);
#endif
      clean = true; g = 0
    };
    do
    :: d_step {
        g < GRANTS ->
#if !defined(TABLE_CHECKED_ONCE) && !defined(RECEIPTS_ALONE)
        clean = clean && table >= through;
#endif
        if
        :: stored[g] && table > g && !locked[g] -> stored[g] = false
#ifndef LOCKED_ROWS_FORGOTTEN
        :: stored[g] && table > g && locked[g] -> clean = false
#endif
        :: else
        fi;
        g++
      }
    :: g == GRANTS -> break
    od;
    skip;
    d_step {
#ifdef POSITION_AFTER_THE_SWEEP
      through = MIN(complete, table);
#endif
      if
      :: clean -> sent = true; sentThrough = through; sentGeneration = began
      :: else
      fi
    }
  od
}
