package io.fenceline.spring;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.hibernate.collection.spi.PersistentBag;
import org.junit.jupiter.api.Test;

class CacheKeysTest {
  static final class Clinic {
    final PersistentBag<String> rooms = new PersistentBag<>();
    final transient Object helper;

    Clinic(String id, Object helper) {
      rooms.setSnapshot(id, "Clinic.rooms", null);
      this.helper = helper;
    }
  }

  @Test
  void neitherALazyCollectionNorATransientFieldIsRead() {
    assertThat(CacheKeys.stateOf(new Clinic("a", 1)))
        .isNotNull()
        .isEqualTo(CacheKeys.stateOf(new Clinic("a", 2)))
        .isNotEqualTo(CacheKeys.stateOf(new Clinic("b", 1)));
  }

  @Test
  void aKeyThatLeadsToTooMuchHasNoState() {
    var all = IntStream.range(0, 20_000).mapToObj(i -> new Clinic("a", i)).toList();
    assertThat(CacheKeys.stateOf(all)).isNull();
  }
}
