package io.fenceline.log.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.fenceline.protocol.pb.Ending;
import io.fenceline.protocol.pb.HeadRow;
import java.util.ArrayDeque;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class StoredEndsTest {
  private static final long HOUR_MICROS = 3_600_000_000L;

  private final SplittableRandom random = new SplittableRandom(1);
  private final CountingStore store = new CountingStore();
  private final Rows rows = new Rows(store, HeadRow.newBuilder());
  private final Queue<Runnable> readers = new ArrayDeque<>();
  private final StoredEnds ends = new StoredEnds(rows, readers::add);
  private final NavigableSet<End> expected = new TreeSet<>(End.ORDER);

  @Test
  void theOrderIsTheSameWheneverOtherThreadsRead() {
    for (int entry = 0; entry < 400; entry++) {
      if (random.nextInt(4) == 0) {
        List<End> taken = ends.first(End.LAST, random.nextInt(1_500));
        assertThat(places(taken)).isEqualTo(places(expected.stream().limit(taken.size()).toList()));
        taken.forEach(this::delete);
      }
      for (int i = 0; i < 500; i++) {
        put(random.nextLong(1, HOUR_MICROS), entry * 500 + i);
        End other = expected.ceiling(End.place(random.nextLong(HOUR_MICROS), 0));
        if (i % 4 == 0 && other != null) {
          delete(other);
        }
      }
      rows.commit();
      if (random.nextBoolean() && !readers.isEmpty()) {
        readers.remove().run();
      }
      if (random.nextBoolean()) {
        ends.readAhead(entry / 40 % 2 * HOUR_MICROS);
      }

      End from = End.place(random.nextLong(HOUR_MICROS), 0);
      assertThat(ends.first()).usingComparator(End.ORDER).isEqualTo(expected.first());
      assertThat(places(ends.between(from, End.LAST, 2_000)))
          .isEqualTo(places(Iterables.limit(expected.tailSet(from), 2_000)));
    }
  }

  @Test
  void aReadInTheMidstOfAnEntryLosesNoneOfItsChanges() {
    ends.first();
    for (int grant = 0; grant < 12_000; grant++) {
      put(HOUR_MICROS, grant);
    }

    assertThat(ends.first(End.LAST, 20_000)).hasSize(12_000);
  }

  @Test
  void aMassIsInMemoryBeforeItsTime() {
    for (int grant = 0; grant < 30_000; grant++) {
      put(HOUR_MICROS, grant);
      put(2 * HOUR_MICROS, grant);
    }
    rows.commit();
    for (ends.readAhead(HOUR_MICROS - 1); !readers.isEmpty(); ends.readAhead(HOUR_MICROS - 1)) {
      readers.remove().run();
    }
    assertThat(store.reads.setCount(Rows.END_DATE, 0))
        .as("reads, which leave later ends alone")
        .isEqualTo(7);

    ends.first(End.place(HOUR_MICROS + 1, 0), 40_000).forEach(this::delete);

    assertThat(ends.first().micros()).isEqualTo(2 * HOUR_MICROS);
    assertThat(store.reads).doesNotContain(Rows.END_DATE);
  }

  @Test
  void longScopesTakeNoMoreMemoryThanShortOnes() {
    StoredEnds few = new StoredEnds(rows, Runnable::run, 15_000 * 4_000L);
    few.first();
    few.readAhead(HOUR_MICROS);
    for (int grant = 0; grant < 40_000; grant++) {
      var ending = Ending.newBuilder().setEndsMicros(HOUR_MICROS).setGrant(grant);
      ending.getTargetBuilder().setScope("s".repeat(4_000));
      few.put(End.of(ending.build(), ending.build().toByteArray()));
    }
    rows.commit();
    for (int i = 0; i < 20; i++) {
      few.readAhead(HOUR_MICROS);
    }

    assertThat(few.inMemory()).as("the limit's worth, and one read").isBetween(10_000, 20_000);
    assertThat(few.between(End.place(HOUR_MICROS, 39_000), End.LAST, 5_000)).hasSize(1_000);
  }

  @Test
  void aMassWithLongScopesIsWalkedWithoutTheStoreAndKeepsItsBytes() {
    StoredEnds few = new StoredEnds(rows, Runnable::run, 15_000 * 1_000L);
    few.first();
    for (int grant = 0; grant < 40_000; grant++) {
      few.put(withLongScope(grant, "s"));
    }
    rows.commit();
    for (int i = 0; i < 20; i++) {
      few.readAhead(HOUR_MICROS);
    }
    store.reads.clear();
    few.put(withLongScope(39_999, "changed in this entry"));

    List<End> all = few.between(End.FIRST, End.LAST, 50_000);

    assertThat(store.reads).isEmpty();
    assertThat(all).hasSize(40_000);
    assertThat(few.bytesOf(all.get(39_998))).isEqualTo(withLongScope(39_998, "s").stored());
    assertThat(few.bytesOf(all.getLast()))
        .isEqualTo(withLongScope(39_999, "changed in this entry").stored());
  }

  private static End withLongScope(int grant, String first) {
    var ending = Ending.newBuilder().setEndsMicros(HOUR_MICROS).setGrant(grant);
    ending.getTargetBuilder().setScope(first + "s".repeat(1_000));
    ending.getRowBuilder().setNumber(grant).setEndsMicros(HOUR_MICROS);
    return End.of(ending.build(), ending.build().toByteArray());
  }

  private void put(long micros, int grant) {
    Ending ending = Ending.newBuilder().setEndsMicros(micros).setGrant(grant).build();
    End end = End.of(ending, ending.toByteArray());
    ends.put(end);
    expected.add(end);
  }

  private void delete(End end) {
    ends.delete(end);
    expected.remove(end);
  }

  private static List<Integer> places(Iterable<End> some) {
    return Lists.newArrayList(Iterables.transform(some, End::grant));
  }
}
