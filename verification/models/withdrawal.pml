/*
 * A withdrawal on a FHIR server, whose database and log do not commit together. The server notes its
 * write on the patient's record, holds the grant, and then commits or rolls back. Two runs, of any
 * server or command, reconcile that patient any number of times. Each may stop for good at any step.
 *
 * The claims: a committed withdrawal leaves the ticket held or revoked at every moment, and nothing
 * else revokes it. A run that finishes after a rollback has been settled leaves the ticket free.
 * verification/models/check runs each line below.
 *
 * holds:
 * fails: -DREVOKE_BEFORE_COMMIT
 * fails: -DHOLD_BEFORE_RECORD
 * fails: -DFORGET_BY_AGE
 * fails: -DLIFT_BEFORE_REVOKE
 * fails: -DNO_SECOND_READ
 */

mtype = { NONE, OPEN, CLOSED, COMMITTED, ROLLED_BACK };

mtype transaction = OPEN, hold = NONE;
bool revoked;

/* The patient's record. */
byte revision;
bool noted, withdrawn;

/* The hold's key is used once, so a hold that was closed stays so. */
inline place() {
  hold = (hold == NONE -> OPEN : hold)
}

active proctype server() {
#ifdef HOLD_BEFORE_RECORD
  place();
#endif
  d_step { noted = true; revision++ }
  place();
#ifdef REVOKE_BEFORE_COMMIT
  revoked = true;
#endif
  transaction = (transaction == OPEN -> COMMITTED : transaction)
}

active proctype database() {
  transaction = (transaction == OPEN -> ROLLED_BACK : transaction)
}

#ifdef FORGET_BY_AGE
#define IS_OVER (transaction != COMMITTED)
#else
#define IS_OVER (transaction == ROLLED_BACK)
#endif

#ifdef NO_SECOND_READ
#define UNCHANGED true
#else
#define UNCHANGED (revision == read)
#endif

inline lift() {
  if
  :: listed && !asks && UNCHANGED -> hold = CLOSED
  :: else
  fi
}

active [2] proctype reconciler() {
  byte read;
  bool asks, ends, listed, settled;
  do
  :: d_step {
      read = revision; asks = noted; ends = withdrawn;
      settled = transaction == ROLLED_BACK && revision == 2 && hold == OPEN
    }
    listed = hold == OPEN;
    atomic {
      if
      :: asks && revision == read && transaction == COMMITTED ->
        asks = false; ends = true; noted = false; withdrawn = true; revision++; read++
      :: asks && revision == read && IS_OVER -> asks = false; noted = false; revision++; read++
      :: skip
      fi
    }
    if
    :: asks && !listed -> place()
    :: else
    fi;
#ifdef LIFT_BEFORE_REVOKE
    lift();
#endif
    revoked = revoked || ends;
    lift();
    assert(!settled || hold == CLOSED)
  od
}

active proctype claims() {
  assert(
    (transaction != COMMITTED || revoked || hold == OPEN) && (transaction == COMMITTED || !revoked))
}
