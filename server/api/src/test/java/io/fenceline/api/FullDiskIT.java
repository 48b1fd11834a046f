package io.fenceline.api;

import static io.fenceline.client.FencelineClient.await;
import static java.time.temporal.ChronoUnit.DAYS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Targets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node whose data is on a tmpfs of its own, which another file fills. */
class FullDiskIT {
  private static final String MOUNT = "mount -t tmpfs -o size=1g none \"$0\"; exec \"$@\"";

  private final AtomicInteger patients = new AtomicInteger();

  @Test
  void itWarnsThenRefusesOnlyNewGrantsAndResumesByItself(@TempDir Path directory) throws Exception {
    try (Cluster cluster = new Cluster(directory, 1)) {
      Path data = Files.createDirectories(cluster.files.config("n1").data());
      String[] wrapper = {"unshare", "--map-root-user", "--mount", "sh", "-ec", MOUNT, data + ""};
      NodeProcess node =
          cluster.closing(NodeProcess.start(cluster.files.configFile("n1"), "1g", wrapper));
      FencelineClient client = cluster.client(cluster.files.profile().withPatience(Cluster.START));
      Instant end = Instant.now().truncatedTo(DAYS).plus(30, DAYS);
      Grant ann = Grant.of("ann", "diary", "labs");
      String ticket = await(client.grant(ann.until(end)));
      assertThat(trouble(client)).doesNotContain("disk is");
      Path other = Path.of("/proc/" + node.process().pid() + "/root" + data, "other");

      leaveFree(other, 90);
      until(() -> trouble(client).contains("its disk is short of space"));
      assertThat(await(client.metrics("n1"))).contains("fenceline_disk_low 1");
      assertThat(refusalOfNewGrant(client)).isEmpty();

      leaveFree(other, 45);
      until(() -> refusalOfNewGrant(client).contains("kept for revokes"));
      assertThat(trouble(client)).contains("its disk is down to its reserve");
      assertThat(await(client.grant(ann))).as("a repeat").isEqualTo(ticket);
      await(client.grant(ann.until(end.minus(1, DAYS))));
      assertThat(await(client.lookUp(ann.target())).ends()).isEqualTo(end.minus(1, DAYS));
      await(client.hold(ann.target(), "case", "a reason"));
      var many = IntStream.range(0, 10_000).mapToObj(i -> Targets.patient("p" + i)).toList();
      assertThat(client.revokeBatch(many).await().ended()).isEqualTo(patients.get());

      patients.set(many.size());
      Files.delete(other);
      until(() -> refusalOfNewGrant(client).isEmpty());
      until(() -> !trouble(client).contains("disk is"));
    }
  }

  private String refusalOfNewGrant(FencelineClient client) {
    Grant grant = Grant.of("p" + patients.get(), "diary", "labs");
    Throwable refusal = catchThrowable(() -> await(client.grant(grant)));
    patients.addAndGet(refusal == null ? 1 : 0);
    return refusal == null ? "" : refusal.toString();
  }

  private static String trouble(FencelineClient client) {
    return String.valueOf(await(client.status()).nodes().getFirst().trouble());
  }

  private static void leaveFree(Path file, long mebibytes)
      throws IOException, InterruptedException {
    long bytes =
        file.toFile().length()
            + file.resolveSibling(".").toFile().getUsableSpace()
            - (mebibytes << 20);
    assertThat(new ProcessBuilder("fallocate", "-l", "" + bytes, file.toString()).start().waitFor())
        .isZero();
  }

  private static void until(Callable<Boolean> state) {
    Awaitility.await().atMost(Cluster.START).until(state);
  }
}
