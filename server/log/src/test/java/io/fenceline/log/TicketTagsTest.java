package io.fenceline.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.fenceline.base.TicketTags;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** It is here because the base module has no library to compare with. */
class TicketTagsTest {
  @Test
  void aTagIsTheSipHashOfTheOtherFields() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 1_000; i++) {
      TicketTags tags =
          new TicketTags(random.nextLong(), random.nextLong(), random.nextLong(), 0, 0);
      int[] fields = random.ints(3, 0, Integer.MAX_VALUE).toArray();
      long hash =
          Hashing.sipHash24(tags.key0(), tags.key1())
              .newHasher()
              .putInt(fields[0])
              .putInt(fields[1])
              .putInt(fields[2])
              .hash()
              .asLong();

      assertThat(tags.issue(fields[0], fields[1], fields[2]).cluster())
          .isEqualTo(tags.cluster() ^ (hash << 32));
    }
  }
}
