package io.fenceline.api;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Profile;
import io.fenceline.client.Targets;
import io.fenceline.log.Service;
import io.fenceline.receipt.Checkpoint;
import io.fenceline.receipt.Verifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CosigningTest {
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  @Test
  void aNodeGetsSignaturesOnlyForWhatTheOthersHold(@TempDir Path directory) throws Exception {
    try (Cluster cluster = Cluster.start(directory, 3)) {
      FencelineClient client = cluster.client(cluster.files.profile());
      Checkpoint older = await(client.checkpoint()).unverified();
      client.revoke(Targets.patient("ada")).await();
      Checkpoint newer = await(client.checkpoint()).unverified();
      Service liar = cluster.servers.get("n1").service();

      assertThat(liar.askPeersToSign(older))
          .hasSize(2)
          .allSatisfy(answer -> assertThat(answer).succeedsWithin(PATIENCE));
      List<Checkpoint> lies =
          List.of(
              new Checkpoint(newer.origin(), newer.size(), older.root()),
              new Checkpoint(newer.origin(), newer.size() + 100, newer.root()),
              new Checkpoint(newer.origin(), -1, newer.root()),
              new Checkpoint("fenceline/other", newer.size(), newer.root()));
      assertThat(lies.stream().flatMap(lie -> liar.askPeersToSign(lie).stream()).toList())
          .allSatisfy(answer -> assertThat(answer).failsWithin(PATIENCE));
    }
  }

  @Test
  void proofsThatShareARoundCoverAllThatWasCompleteWhenEachWasAskedFor(@TempDir Path directory)
      throws Exception {
    try (Cluster cluster = Cluster.start(directory, 3);
        var callers = Executors.newVirtualThreadPerTaskExecutor()) {
      Profile profile = cluster.files.profile();
      FencelineClient client = cluster.client(profile.withNodes(profile.nodes().subList(0, 1)));
      Verifier verifier = Verifier.parse(Files.readString(cluster.files.publicKeyFile()));
      Callable<Void> caller =
          () -> {
            for (int i = 0; i < 10; i++) {
              long id = client.revoke(Targets.patient("ada")).await().id();
              long known = await(client.checkpoint()).unverified().size();
              var receipt = verifier.verify(await(client.receiptFile(id)));
              assertThat(receipt.id()).isEqualTo(id);
              assertThat(receipt.proof().signed().unverified().size())
                  .isGreaterThanOrEqualTo(known);
            }
            return null;
          };

      for (var done : callers.invokeAll(Collections.nCopies(8, caller))) {
        done.get();
      }
    }
  }

  @Test
  void everyNodeServesProofsThroughARollingRotation(@TempDir Path directory) throws Exception {
    try (Cluster cluster = Cluster.start(directory, 3)) {
      long id = cluster.client(cluster.files.profile()).revoke(Targets.patient("ada")).await().id();
      cluster.files.rotateSigners();
      Verifier verifier = Verifier.parse(Files.readString(cluster.files.publicKeyFile()));
      for (ServerConfig restarted : cluster.files.configs()) {
        cluster.servers.get(restarted.name()).close();
        cluster.start(restarted);
        for (ServerConfig asked : cluster.files.configs()) {
          try (FencelineClient only =
              FencelineClient.open(cluster.files.profile().withNodes(List.of(asked.apiListen())))) {
            var proof = verifier.verify(await(only.receiptFile(id))).proof();
            assertThat(verifier.signatures(proof.signed()).nodes())
                .hasSize(2)
                .contains(asked.name());
          }
        }
      }
    }
  }
}
