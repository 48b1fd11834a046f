/*
 * Each of a patient's Consents replaces the one before, so the grant is given at all times. Consent
 * n is written on day n, and withdrawn on the next. Whole exports of any day, and single versions
 * from incomplete ones, are loaded in any order. A whole export may leave withdrawn Consents out.
 *
 * The claim: no load revokes the grant. verification/models/check runs each line below.
 *
 * holds:
 * fails: -DNOTE_ONLY_IF_HELD
 * fails: -DANY_WITHDRAWAL_SETTLES
 */
#define LAST 3
#define BIT(n) (1 << n)

/* Bit n stands for Consent n on the patient's record. */
byte permits = 1, withdrawn, fromAPart;

#define GIVEN ((permits & ~withdrawn) != 0)

active proctype loads() {
  byte n, day, shown, outlived;
  bool timed;
  do
  :: atomic {
      select(n: 0 .. LAST - 1);
      if
      :: !(withdrawn & BIT(n)) ->
        withdrawn = withdrawn | BIT(n);
#ifdef NOTE_ONLY_IF_HELD
        fromAPart = (GIVEN -> fromAPart : fromAPart | BIT(n))
#else
        fromAPart = fromAPart | BIT(n)
#endif
      :: else
      fi;
      n = 0
    }
  :: atomic {
      select(day: 0 .. LAST);
      select(shown: 0 .. 7);
      if
      :: timed = true
      :: timed = false
      fi;
      shown = shown & (BIT(day) - 1);
      permits = permits | BIT(day);
      withdrawn = withdrawn | shown;
      /* The withdrawals that it has, and those that its time shows to be earlier. */
      outlived = (timed -> BIT(day) - 1 : shown);
#ifdef ANY_WITHDRAWAL_SETTLES
      outlived = (shown != 0 -> withdrawn : outlived);
#endif
      fromAPart = fromAPart & ~outlived;
      assert(GIVEN || fromAPart != 0);
      day = 0; shown = 0; outlived = 0; timed = false
    }
  od
}
