package io.fenceline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.Search;
import io.fenceline.client.Targets;
import io.fenceline.harness.Directories;
import io.fenceline.harness.Wait;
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

    // Nothing is dropped until a backup holds it too.
    client.setArchive(List.of(first.toString(), second.toString())).get();
    Wait.until(
        "the alert",
        Site.PATIENCE,
        () -> client.archive().get().trouble().toString().contains("until a backup holds it"));
    Path storage = Files.createDirectory(site.file("backups"));
    assertThat(Path.of(site.ok("backup n2 --to " + storage).get("directory").asText()))
        .hasParent(storage)
        .isDirectoryContaining("glob:**/SHA256SUMS");
    for (String node : FOUNDERS) {
      site.process(node).awaitOutput("is now in the archive alone");
    }
    Wait.until("the alert to end", Site.PATIENCE, () -> client.archive().get().trouble().isEmpty());
    site.ok("archive --set " + first + "," + second);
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

    // A backup holds the archive, or accounts for what it leaves there.
    Path backup = recovery.backUp();
    assertThat(backup.resolve("archive")).isDirectoryContaining("glob:**/era-000001-*.seg");
    assertThat(site.ok("backup n2 --without-archive").get("archive_files")).hasSize(1);
    assertThat(Files.readString(backup.resolve("ARCHIVE"))).containsPattern("era-000001-.* 1 20");
    Path next = Files.createDirectory(site.file("other-backups"));
    try (var eras = Files.newDirectoryStream(storage.resolve("archive"), "era-000001-*.seg")) {
      Path sound = eras.iterator().next();
      byte[] rotten = Files.readAllBytes(sound);
      rotten[40] ^= 1;
      Path copy = Files.createDirectory(next.resolve("archive")).resolve(sound.getFileName());
      Files.write(copy, rotten);
      var made = site.ok("backup n2 --to " + next);
      assertThat(made.get("archive_files")).isEmpty();
      assertThat(Files.readAllBytes(copy)).isNotEqualTo(rotten);
      assertThat(Files.readString(Path.of(made.get("directory").asText(), "ARCHIVE")))
          .contains("directory " + next);
    }
    assertThat(next.resolve("archive")).isDirectoryContaining("glob:**/era-000001-*.seg");
    Files.move(next, site.file("gone-too"));
    Path away = Files.move(second, site.shared("away"));
    Files.move(first, site.file("also-away"));
    Directories.delete(storage);
    assertThat(site.run(4, "backup n2"))
        .contains("The backup is in", "no archive directory", "receipts 1 to 20");
    Path third = Files.createDirectory(site.file("third-backups"));
    site.run(4, "backup n2 --to " + third);
    Files.move(site.file("gone-too"), next);
    assertThat(site.ok("backup n2 --to " + third).get("archive_files"))
        .as("once the former storage is mounted again")
        .isEmpty();

    site.kill(FOUNDERS);
    Directories.delete(next);
    Directories.delete(third);
    Path survivor = Files.move(site.data("n2"), site.file("survivor"));
    Files.createDirectory(site.data("n2"));
    for (String command : List.of("restore ", "recover start --old-log-is-off ")) {
      for (String node : FOUNDERS) {
        Directories.delete(site.data(node));
      }
      assertThat(site.run(4, command + survivor)).contains("receipts 1 to 20");
    }
    for (String where : List.of("", " --archive " + away)) {
      for (String node : FOUNDERS) {
        Directories.delete(site.data(node));
      }
      String said = site.run(where.isEmpty() ? 4 : 0, "restore " + backup + where);
      assertThat(said.contains("receipts 1 to 20")).isEqualTo(where.isEmpty());
      assertThat(said.contains("which holds 1 of those 1")).isEqualTo(where.isEmpty());
    }

    // The backup is enough, once its copies are back in one directory.
    Files.createDirectory(second);
    try (Stream<Path> files = Files.list(backup.resolve("archive"))) {
      Path segment = files.filter(file -> file.toString().endsWith(".seg")).findAny().orElseThrow();
      Files.copy(segment, Files.createDirectory(first).resolve(segment.getFileName()));
    }
    site.startNodes(FOUNDERS);
    openClient();
    assertServed(oldest, FOUNDERS);
  }
}
