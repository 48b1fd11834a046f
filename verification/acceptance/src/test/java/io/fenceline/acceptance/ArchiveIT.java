package io.fenceline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.Search;
import io.fenceline.client.Targets;
import io.fenceline.harness.Directories;
import io.fenceline.receipt.Receipt;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ArchiveIT extends OnSite {
  /** An era ends after four million leaves, or at a restore, which is quicker to arrange. */
  @Test
  void archivedHistoryIsStillServed() throws Exception {
    Recovery recovery = new Recovery(site);
    List<Receipt> oldest = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      grant("old-" + i);
      oldest.add(client.revoke(Targets.patient("old-" + i)).await());
    }
    recovery.restore(recovery.backUp());
    recovery.restore(recovery.backUp());
    openClient();
    Traffic traffic = trafficOn("h1");
    Path first = Files.createDirectory(site.file("archive-a"));
    // The copies must be on different file systems.
    Path second = Files.createDirectory(site.shared("archive-b"));

    site.ok("archive --set " + first + "," + second);
    for (String node : FOUNDERS) {
      site.process(node).awaitOutput("is now in the archive alone");
    }
    traffic.finish();
    assertServed(oldest, FOUNDERS);
    assertThat(client.search(Search.of(Targets.patient("old-3"))).get().receipts())
        .containsExactly(oldest.get(3));

    // A node that starts empty needs one sound copy.
    site.kill(List.of("n1"));
    Files.move(site.data("n1"), site.file("lost"));
    client.compact("n2").get();
    client.compact("n3").get();
    try (Stream<Path> files = Files.list(first)) {
      Path segment = files.filter(file -> file.toString().endsWith(".seg")).findAny().orElseThrow();
      Files.writeString(segment, "damaged");
    }
    site.startNodes(List.of("n1"));
    assertServed(oldest, List.of("n1"));

    // A backup accounts for what it leaves to the archive.
    Path backup = recovery.backUp();
    assertThat(Files.readString(backup.resolve("ARCHIVE"))).containsPattern("era-000001-.* 1 20");
    Path away = Files.move(second, site.shared("away"));
    Files.move(first, site.file("also-away"));
    assertThat(site.run(4, "backup n2"))
        .contains("The backup is in", "no archive directory", "receipts 1 to 20");
    site.kill(FOUNDERS);
    for (String where : List.of("", " --archive " + away)) {
      for (String node : FOUNDERS) {
        Directories.delete(site.data(node));
      }
      String said = site.run(where.isEmpty() ? 4 : 0, "restore " + backup + where);
      assertThat(said.contains("receipts 1 to 20")).isEqualTo(where.isEmpty());
    }
  }
}
