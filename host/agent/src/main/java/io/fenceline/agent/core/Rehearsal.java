package io.fenceline.agent.core;

import io.fenceline.agent.shm.TableWriter;
import io.fenceline.guard.internal.linux.Memory;
import io.fenceline.guard.internal.shm.TableLayout;
import io.fenceline.protocol.CellPacker;
import io.fenceline.protocol.Chunk;
import io.fenceline.protocol.pb.Feed;
import java.io.IOException;
import java.util.SplittableRandom;

/**
 * Catches a scratch table up. The live feed raises one cell at a time, so without this a host's
 * first long catch-up would run in code that is not compiled yet, at a fraction of the speed.
 */
public final class Rehearsal {
  private static final int GRANTS = 1 << 18;
  private static final int BLOCKS = 200;
  private static final int MEAN_GAP = 32;

  private Rehearsal() {}

  /** Touches nothing of an agent's, so any thread may run it. */
  public static void run() {
    SplittableRandom random = new SplittableRandom();
    try {
      var memory = Memory.allocate(TableLayout.bytesFor(GRANTS));
      TableWriter table = TableWriter.create(memory, (_, _) -> {}, random.nextLong());
      for (int block = 1; block <= BLOCKS; block++) {
        CellPacker packer = new CellPacker();
        for (int cell = 0; cell < GRANTS; cell += random.nextInt(1, 2 * MEAN_GAP)) {
          packer.add(cell, block + Integer.numberOfTrailingZeros(random.nextInt()));
        }
        Feed.Builder feed = Feed.newBuilder().setThrough(block).setGrantCount(GRANTS);
        Chunk chunk = new Chunk(feed.setPacked(packer.pack()).build().toByteString());
        TableFeed.apply(Feed.parseFrom(chunk.content()), table);
        table.scrub(GRANTS / MEAN_GAP);
      }
    } catch (IOException | BadMessage e) {
      throw new IllegalStateException("the agent cannot read its own packed cells", e);
    }
  }
}
