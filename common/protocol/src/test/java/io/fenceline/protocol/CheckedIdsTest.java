package io.fenceline.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CheckedIdsTest {
  /** Four check digits alone would let about five of these slips pass. */
  @Test
  void noWrongDigitAndNoSwapOfNeighboursPasses() {
    CheckedIds ids = new CheckedIds("issuer");
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 1_500; i++) {
      String id = ids.issue(() -> HexFormat.of().toHexDigits(random.nextLong()));
      long number = HexFormat.fromHexDigitsToLong(id);
      assertThat(ids.includes(id)).isTrue();
      for (int shift = 0; shift < Long.SIZE; shift += 4) {
        for (long change = 1; change < 16; change++) {
          assertThat(ids.includes(HexFormat.of().toHexDigits(number ^ (change << shift))))
              .as(id)
              .isFalse();
        }
      }
      for (int at = 1; at < id.length(); at++) {
        String swapped =
            id.substring(0, at - 1) + id.charAt(at) + id.charAt(at - 1) + id.substring(at + 1);
        assertThat(ids.includes(swapped)).as(id).isEqualTo(swapped.equals(id));
      }
    }
  }
}
