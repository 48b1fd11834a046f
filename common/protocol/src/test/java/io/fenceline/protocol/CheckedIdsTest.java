package io.fenceline.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CheckedIdsTest {
  private static final HexFormat HEX = HexFormat.of();

  /** Four check digits would let about ten of these slips pass. */
  @Test
  void noWrongDigitAndNoSwapOfNeighboursPasses() {
    CheckedIds ids = new CheckedIds("issuer");
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 1_500; i++) {
      String id = ids.from(HEX.toHexDigits(random.nextLong()) + HEX.toHexDigits(random.nextLong()));
      assertThat(ids.includes(id)).isTrue();
      for (int at = 0; at < id.length(); at++) {
        for (int digit = 0; digit < 16; digit++) {
          String slip = id.substring(0, at) + HEX.toLowHexDigit(digit) + id.substring(at + 1);
          assertThat(ids.includes(slip)).as(id).isEqualTo(slip.equals(id));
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
