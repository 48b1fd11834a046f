/*
 * A key is retired, its store is counted and the key is destroyed, while a writer keeps the old ring.
 *
 * lease.pml shows that an effect which needs a grant is over within the bound of that grant's revoke,
 * so waiting out the bound is here a wait until no such effect is open.
 *
 * The claim: the store never holds a value under a destroyed key.
 *
 * holds:
 * fails: -DCHECK_ONLY_WHEN_ENCRYPTING
 * fails: -DCOUNT_AT_ONCE
 * fails: -DCOUNT_WITHOUT_RETIREMENT
 */

bool revoked;   /* the key's grant */
bool writing;   /* an effect that needs that grant */
bool stored;    /* a value under the key */
bool destroyed;

active proctype Writer() {
  do
  :: !revoked -> /* it encrypts, and keeps the value for as long as it likes */
#ifdef CHECK_ONLY_WHEN_ENCRYPTING
     stored = true
#else
     writing = true;
     if :: !revoked -> stored = true :: else fi;
     writing = false
#endif
  :: stored -> stored = false /* it is rewritten or purged */
  od
}

active proctype Operator() {
  revoked = true
}

active proctype Counter() {
#ifndef COUNT_WITHOUT_RETIREMENT
  revoked;
#endif
#ifndef COUNT_AT_ONCE
  !writing;
#endif
  !stored;
  destroyed = true
}

active proctype Judge() {
  assert(!(destroyed && stored))
}
