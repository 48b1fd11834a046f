package io.fenceline.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SizeTest {
  private static final int REVOKES = 10_000;

  @TempDir Path temp;

  @Test
  void aRevokeWithASealOfItsOwnCostsAtMost200BytesWhateverIsFenced() throws IOException {
    for (Storm.Trouble trouble : Storm.Trouble.values()) {
      assertThat(bytesPerRevoke(trouble)).as("%s", trouble).isBetween(64L, 200L);
    }
  }

  /** The growth of a snapshot's files, over a history that has only the fleet's start. */
  private long bytesPerRevoke(Storm.Trouble trouble) throws IOException {
    Storm storm = new Storm(trouble);
    try (History history = History.open(temp.resolve("node"), "n1", Throwable::printStackTrace)) {
      history.append(storm.next());
      long before = Nodes.snapshotBytes(history, temp);
      for (int i = 0; i < REVOKES; i++) {
        history.append(storm.next());
      }
      return (Nodes.snapshotBytes(history, temp) - before) / REVOKES;
    }
  }
}
