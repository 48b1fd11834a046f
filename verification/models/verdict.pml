/*
 * A query takes its short path, in which PostgreSQL leaves out a protected table's filters.
 *
 * Meanwhile a migration changes what the query's verdict rests on, and a guarded commit shows its row
 * before a second transaction makes it durable. The server keeps the vouching query's plan, with the
 * answer folded into it, until it hears of a change.
 *
 * The claims: no query runs without filters on a changed schema, and none returns a row that is not durable.
 *
 * holds:
 * fails: -DLOCK_AFTER_VOUCHING
 * fails: -DVOUCH_ON_FIRST_SNAPSHOT
 * fails: -DLOOK_BEFORE_QUERY
 * fails: -DLET_GO_BETWEEN_TRANSACTIONS
 */

byte schema;      /* the verdict is for schema 0 */
bool locked;      /* by the migration or by the query */
bool announced;   /* the server has sent word of the change */
bool visible, durable;
byte sharing;     /* holds on the lock that all commits share */

active proctype Migration() {
  atomic { !locked -> locked = true };
  schema = 1;
  announced = true;
  locked = false
}

active proctype Commit() {
  sharing++;
  visible = true;
#ifdef LET_GO_BETWEEN_TRANSACTIONS
  sharing--;
  sharing++;
#else
  sharing++;
  sharing--;
#endif
  durable = true;
  sharing--
}

/* Word of a change is read once a lock has been taken. */
inline lock() {
  atomic { !locked -> locked = true };
  planned = planned && !announced
}

/* Whoever finds the shared lock held waits for the commits that it may have seen. */
inline look() {
  if
  :: sharing > 0 -> (durable || !visible)
  :: else
  fi
}

active proctype Reader() {
  bool planned, saw;
  byte snapshot;
  do
  :: snapshot = schema;
#ifndef LOCK_AFTER_VOUCHING
    lock();
#endif
#ifndef VOUCH_ON_FIRST_SNAPSHOT
    snapshot = schema;
#endif
    planned = planned || snapshot == 0;
    if
    :: !planned -> break /* it is run with reports instead */
    :: else
    fi;
#ifdef LOCK_AFTER_VOUCHING
    lock();
#endif
#ifdef LOOK_BEFORE_QUERY
    look();
#endif
    assert(schema == 0);
    saw = visible;
#ifndef LOOK_BEFORE_QUERY
    look();
#endif
    assert(durable || !saw);
    locked = false
  od
}
