package io.fenceline.checker;

import io.fenceline.checker.Line.ClockOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Turns each machine's times into the reference machine's. */
final class Clocks {
  private final Map<String, NavigableMap<Long, ClockOffset>> samples = new HashMap<>();
  private long worstErrorMicros;
  private long worstDisagreementMicros;

  Clocks(List<ClockOffset> offsets) {
    for (ClockOffset offset : offsets) {
      samples.computeIfAbsent(offset.machine(), _ -> new TreeMap<>()).put(offset.at(), offset);
      worstErrorMicros = Math.max(worstErrorMicros, offset.errorMicros());
      worstDisagreementMicros =
          Math.max(worstDisagreementMicros, Math.abs(offset.offsetMicros()) + offset.errorMicros());
    }
  }

  boolean knows(String machine) {
    return samples.containsKey(machine);
  }

  /** Takes the offset to change evenly between two samples, and to stay put outside them. */
  Stamp stamp(String machine, long at) {
    NavigableMap<Long, ClockOffset> known = samples.get(machine);
    if (known == null) {
      return new Stamp(at, 0, machine);
    }
    long within = Math.clamp(at, known.firstKey(), known.lastKey());
    ClockOffset before = known.floorEntry(within).getValue();
    ClockOffset after = known.ceilingEntry(within).getValue();
    double part = (double) (within - before.at()) / Math.max(1, after.at() - before.at());
    long drift = Math.round(part * (after.offsetMicros() - before.offsetMicros()));
    long error = Math.max(before.errorMicros(), after.errorMicros());
    return new Stamp(at + before.offsetMicros() + drift, error, machine);
  }

  /** A time printed in a receipt. It is true if it is right by any machine's real clock. */
  Stamp printed(long at) {
    return new Stamp(at, worstDisagreementMicros, "receipt");
  }

  long worstErrorMicros() {
    return worstErrorMicros;
  }

  long worstDisagreementMicros() {
    return worstDisagreementMicros;
  }
}
