package io.fenceline.acceptance;

import static io.fenceline.acceptance.OnSite.FOUNDERS;

import io.fenceline.testkit.Child;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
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
    site.kill(FOUNDERS);
    List<Child> restoring = new ArrayList<>();
    for (String node : FOUNDERS) {
      Files.move(site.data(node), backup.resolveSibling("lost-" + node));
      restoring.add(
          site.fenceline("restore", "restore " + backup + " --config " + Site.nodeFile(node)));
    }
    for (Child child : restoring) {
      child.finish();
    }
    site.startNodes(FOUNDERS);
  }
}
