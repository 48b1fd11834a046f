/*
 * A Consent is written on day 1, deleted on some later day or never, and the patient then withdraws
 * its successor or does not. Whole exports of any day are loaded in any order. None shows the
 * deletion, and one of them may skip the Consent although it stands.
 *
 * The claims: the grant is not revoked while the Consent stands, and it does not work once an export
 * has shown the withdrawal without that Consent. verification/models/check runs each line below.
 *
 * holds:
 * fails: -DFIRST_ABSENCE_REVOKES
 * fails: -DREPEAT_CONFIRMS
 * fails: -DANY_EXPORT_RESTORES
 * fails: -DABSENCE_IS_IGNORED
 */
#define LAST 5

bool missed, gone, shown;

/* The day of the last export that took anything away. */
byte known;

active proctype loads() {
  byte deleted, withdrawn, skips, day;
  bool has;
  atomic {
    select(deleted: 2 .. LAST + 1);
    select(withdrawn: 2 .. LAST + 1);
    select(skips: 1 .. LAST + 1)
  }
  do
  :: atomic {
      select(day: 1 .. LAST);
      has = day < deleted && day != skips;
      if
      :: has ->
#ifdef ANY_EXPORT_RESTORES
        missed = false; gone = false
#else
        missed = (day >= known -> false : missed);
        gone = (day >= known -> false : gone)
#endif
      :: !has && (day >= known || day >= withdrawn) ->
#if defined(FIRST_ABSENCE_REVOKES)
        gone = gone || day >= withdrawn;
#elif defined(REPEAT_CONFIRMS)
        gone = gone || (missed && day >= withdrawn);
#else
        gone = gone || (missed && day >= withdrawn && day > known);
#endif
#ifndef ABSENCE_IS_IGNORED
        known = ((!missed || (day >= withdrawn && !shown)) && day > known -> day : known);
        missed = true;
#endif
        shown = shown || (day >= withdrawn && day >= deleted)
      :: else
      fi;
      assert(!gone || deleted <= LAST);
      assert(!shown || missed);
      day = 0; has = false
    }
  od
}
