package io.fenceline.spring.clinic;

import io.fenceline.spring.NoPatientData;
import java.time.Month;

/** An application's exception that keeps a patient's values in its fields. */
public final class OutOfRange extends IllegalStateException {
  public final int glucose;
  public final boolean isPregnant;
  public final Month due;
  @NoPatientData public final Remedy remedy;

  public enum Remedy {
    MEASURE_AGAIN
  }

  public OutOfRange(int glucose, boolean isPregnant) {
    due = Month.MAY;
    remedy = Remedy.MEASURE_AGAIN;
    this.glucose = glucose;
    this.isPregnant = isPregnant;
  }
}
