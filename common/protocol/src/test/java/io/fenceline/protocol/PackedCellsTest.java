package io.fenceline.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import io.fenceline.protocol.pb.CellRun;
import io.fenceline.protocol.pb.PackedCells;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PackedCellsTest {
  private static final CellRun SAMPLE =
      CellRun.newBuilder()
          .setEpoch(3)
          .setStart(-2)
          .setLowBits(2)
          .setLows(bytes("2c"))
          .setHighs(bytes("43"))
          .build();

  /** The gaps are 0, 3 and 14: lows of 0, 3 and 2, and highs of 0, 0 and 3. */
  @Test
  void theBytesAreAsTheFormatSays() {
    PackedCells packed = pack(new TreeMap<>(Map.of(-2, 3, 2, 3, 17, 3)));
    assertThat(packed.getRunsList())
        .containsExactly(SAMPLE.toBuilder().setHighs(bytes("23")).build());
    assertThat(unpack(of(SAMPLE))).isEqualTo(Map.of(-2, 3, 2, 3, 21, 3));
  }

  @Test
  void cellsOfAnyDensityComeBackAsTheyWere() {
    Random random = new Random(1);
    for (int round = 0; round < 2_000; round++) {
      SortedMap<Integer, Integer> cells = new TreeMap<>();
      int spread = random.nextInt(32);
      int epochs = random.nextInt(1, 32);
      for (int i = random.nextInt(300); i > 0; i--) {
        int cell = random.nextInt() >> (random.nextInt(20) == 0 ? random.nextInt(32) : spread);
        cells.put(cell, Math.max(1, random.nextInt() >>> epochs));
      }
      assertThat(unpack(pack(cells))).isEqualTo(cells);
    }
  }

  @Test
  void theExtremesComeBackAndEpochZeroIsLeftOut() {
    var cells = new TreeMap<>(Map.of(Integer.MIN_VALUE, 1, 5, 0, Integer.MAX_VALUE, 1));
    assertThat(unpack(pack(cells))).isEqualTo(Map.of(Integer.MIN_VALUE, 1, Integer.MAX_VALUE, 1));
  }

  /** No code can do it in less than 12.02 bits. */
  @Test
  void aBlockAmongAHundredMillionGrantsTakesAByteAndAHalfForEachCell() {
    SortedMap<Integer, Integer> cells = new TreeMap<>();
    new Random(2).ints(65_536, 0, 100_000_000).forEach(cell -> cells.put(cell, 1));
    assertThat(8.0 * pack(cells).getSerializedSize() / cells.size()).isBetween(12.0, 12.2);
  }

  @Test
  void aDamagedRunIsRefused() {
    for (CellRun.Builder run :
        List.of(
            SAMPLE.toBuilder().clearHighs().clearLows(),
            SAMPLE.toBuilder().clearLows(),
            SAMPLE.toBuilder().setLows(bytes("2c00")),
            SAMPLE.toBuilder().setLowBits(32).setLows(bytes("00".repeat(12))),
            SAMPLE.toBuilder().setLowBits(-1).clearLows())) {
      assertThatIllegalArgumentException().isThrownBy(() -> RunReader.of(of(run.build())));
    }
  }

  @Test
  void aRunKnowsItsRangeBeforeItIsRead() {
    RunReader run = RunReader.of(of(SAMPLE)).get(0);
    assertThat(List.of(run.isWithin(-2, 22), run.isWithin(-1, 22), run.isWithin(-2, 21)))
        .containsExactly(true, false, false);
    CellRun overflowing = SAMPLE.toBuilder().setStart(Integer.MAX_VALUE - 22).build();
    assertThat(RunReader.of(of(overflowing)).get(0).isWithin(0, Integer.MAX_VALUE)).isFalse();
  }

  private static PackedCells pack(SortedMap<Integer, Integer> cells) {
    CellPacker packer = new CellPacker();
    cells.forEach(packer::add);
    return packer.pack();
  }

  private static Map<Integer, Integer> unpack(PackedCells packed) {
    Map<Integer, Integer> cells = new TreeMap<>();
    for (RunReader run : RunReader.of(packed)) {
      int[] batch = new int[7];
      for (int count = run.read(batch); count > 0; count = run.read(batch)) {
        Arrays.stream(batch, 0, count)
            .forEach(cell -> assertThat(cells.put(cell, run.epoch())).isNull());
      }
    }
    return cells;
  }

  private static PackedCells of(CellRun run) {
    return PackedCells.newBuilder().addRuns(run).build();
  }

  private static ByteString bytes(String hex) {
    return ByteString.copyFrom(HexFormat.of().parseHex(hex));
  }
}
