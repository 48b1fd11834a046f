package io.fenceline.log.ledger;

import io.fenceline.base.PatientIds;
import java.util.Arrays;

/**
 * Knows whether the store has any patient whose id begins with {@link PatientIds#PREFIX}, and any
 * whose id does not. Most clusters have only one kind, and need never read the other spelling of a
 * revoke that ended nothing.
 */
final class Spellings {
  private static final byte[] FIRST_PREFIXED = Rows.key(Rows.PATIENT, PatientIds.PREFIX);
  private static final byte[] AFTER_PREFIXED = FIRST_PREFIXED.clone();

  static {
    AFTER_PREFIXED[AFTER_PREFIXED.length - 1]++;
  }

  private boolean anyPrefixed;
  private boolean anyOther;

  Spellings(Store store) {
    anyPrefixed = !store.range(FIRST_PREFIXED, AFTER_PREFIXED, 1).isEmpty();
    anyOther =
        !store.range(new byte[] {Rows.PATIENT}, FIRST_PREFIXED, 1).isEmpty()
            || !store.range(AFTER_PREFIXED, new byte[] {Rows.PATIENT + 1}, 1).isEmpty();
  }

  void written(byte[] patientKey) {
    boolean prefixed =
        Arrays.compareUnsigned(patientKey, FIRST_PREFIXED) >= 0
            && Arrays.compareUnsigned(patientKey, AFTER_PREFIXED) < 0;
    anyPrefixed |= prefixed;
    anyOther |= !prefixed;
  }

  boolean mayHaveRow(String patient) {
    return patient.startsWith(PatientIds.PREFIX) ? anyPrefixed : anyOther;
  }
}
