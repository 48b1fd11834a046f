package io.fenceline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.guard.internal.linux.Descriptor;
import io.fenceline.guard.internal.linux.LocalSocket;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class FdStoreTest {
  private final List<Descriptor> made = new ArrayList<>();

  @AfterEach
  void close() {
    made.forEach(Descriptor::close);
  }

  @Test
  void holdsOnlyTheLastSetHoweverManyMessagesItTakesAndHoweverOftenItIsRead() throws IOException {
    for (int i = 0; i < LocalSocket.MAX_DESCRIPTORS + 50; i++) {
      made.add(Descriptor.anonymous("m" + i));
    }
    try (FdStore fdStore = FdStore.create()) {
      for (int first = 0; first < 10; first++) {
        assertThat(fdStore.store(made.subList(first, made.size()))).isTrue();
      }
      close();

      assertThat(labels(fdStore)).hasSize(made.size() - 9).contains("m9").doesNotContain("m8");
      assertThat(labels(fdStore)).hasSize(made.size() - 9);
    }
  }

  @Test
  void anAgentThatDiedWhileStoringLeavesBothSetsAndNothingTwice() throws IOException {
    for (String label : List.of("old", "both", "new")) {
      made.add(Descriptor.anonymous(label));
    }
    try (FdStore fdStore = FdStore.create()) {
      fdStore.store(made.subList(0, 2));
      new LocalSocket(fdStore.descriptor()).send(made.subList(1, 3));

      assertThat(labels(fdStore)).containsExactlyInAnyOrder("old", "both", "new");
      fdStore.store(made.subList(2, 3));
      assertThat(labels(fdStore)).containsExactly("new");
    }
  }

  private static Set<String> labels(FdStore fdStore) throws IOException {
    Map<String, Descriptor> contents = fdStore.contents();
    contents.values().forEach(Descriptor::close);
    return contents.keySet();
  }
}
