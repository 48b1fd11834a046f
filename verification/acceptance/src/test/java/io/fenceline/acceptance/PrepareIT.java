package io.fenceline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.harness.Child;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrepareIT {
  @TempDir Path directory;

  @Test
  void aLogNodeLoadsItsClassesFromTheCacheThatPrepareMakes() throws Exception {
    Site site = new Site(directory, directory, "");
    try {
      Child prepare = withCache(site, "prepare");
      assertThat(prepare.process().waitFor(3, TimeUnit.MINUTES)).isTrue();
      assertThat(Path.of(prepare.output().strip())).hasParent(directory).isRegularFile();

      site.ok(
          "init --node n1=%s --node n2=%s --node n3=%s"
              .formatted(site.address("n1", 0), site.address("n2", 0), site.address("n3", 0)));
      withCache(site, "log", "--config", Site.nodeFile("n1")).awaitOutput("serves");

      assertThat(Files.readString(site.file("log.classes")))
          .contains("io.fenceline.raft.RaftLog source: shared objects file");
    } finally {
      site.close();
    }
  }

  private Child withCache(Site site, String... words) throws Exception {
    List<String> command = new ArrayList<>();
    command.add("CACHE_DIRECTORY=" + directory);
    command.add("FENCELINE_JAVA_OPTS=-Xlog:class+load:file=" + site.file(words[0] + ".classes"));
    command.add(Site.HOME.resolve("bin/fenceline").toString());
    command.addAll(List.of(words));
    return site.start(words[0], command);
  }
}
