package io.fenceline.acceptance;

import static io.fenceline.acceptance.OnSite.FOUNDERS;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The steps of a backup and of a restore. */
record Recovery(Site site) {
  Path backUp() throws Exception {
    site.awaitHealthy(FOUNDERS);
    String onNode = site.ok("backup n2").get("directory").asText();
    Path copy = Files.createTempDirectory(site.file(""), "backup").resolve("copy");
    site.start("copy", List.of("cp", "-r", onNode, copy.toString())).finish();
    return copy;
  }

  /** Loses every node, and founds the cluster again from the backup. */
  void restore(Path backup) throws Exception {
    prepare(backup);
    site.startNodes(FOUNDERS);
  }

  /** The same, up to where the nodes would start. */
  void prepare(Path backup) throws Exception {
    loseEveryNode();
    site.ok("restore " + backup);
  }

  void loseEveryNode() throws Exception {
    site.kill(FOUNDERS);
    Path lost = Files.createTempDirectory(site.file(""), "lost");
    for (String node : FOUNDERS) {
      Files.move(site.data(node), lost.resolve(node));
    }
  }
}
