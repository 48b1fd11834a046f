package io.fenceline.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.fenceline.receipt.Target;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** Opens histories with small eras, and closes them after each test. */
abstract class Nodes {
  static final long ERA_LEAVES = 700;

  @TempDir Path temp;
  final List<Throwable> fatal = new CopyOnWriteArrayList<>();
  private final List<History> opened = new ArrayList<>();

  History open(String node) throws IOException {
    History history = new History(temp.resolve(node), node, fatal::add, ERA_LEAVES);
    opened.add(history);
    return history;
  }

  History open(String node, Script script) throws IOException {
    History history = open(node);
    feed(history, script);
    return history;
  }

  static void feed(History history, Script script) {
    Lists.partition(script.events, 50).forEach(history::append);
    history.held(script.events.size()).join();
  }

  static List<Long> ids(History history, Target target, Instant from, Instant until, int limit) {
    List<Long> ids = new ArrayList<>();
    for (Long after = 0L; after != null; ) {
      Page page = history.search(new Query(target, from, until, after, limit));
      assertThat(page.receipts()).hasSizeLessThanOrEqualTo(limit);
      page.receipts().forEach(receipt -> ids.add(receipt.id()));
      after = page.next();
    }
    return ids;
  }

  static List<Path> files(Path directory, String suffix) throws IOException {
    try (Stream<Path> all = Files.walk(directory)) {
      return all.filter(Files::isRegularFile)
          .filter(file -> file.toString().endsWith(suffix))
          .sorted()
          .toList();
    }
  }

  static void flip(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= 0x10;
    Files.write(file, bytes);
  }

  @AfterEach
  void closeAll() {
    opened.forEach(History::close);
  }

  static long snapshotBytes(History history, Path scratch) throws IOException {
    Path snapshot = Files.createTempDirectory(scratch, "snapshot");
    history.save(snapshot).join();
    return files(snapshot, ".sst").stream().mapToLong(file -> file.toFile().length()).sum();
  }
}
