package io.fenceline.api;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.agent.Agent;
import io.fenceline.base.Ticket;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Targets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.ReceiptText;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a receipt may leave out. */
@Timeout(120)
class ReceiptGapsTest {
  private Cluster cluster;
  private FencelineClient client;

  @BeforeEach
  void start(@TempDir Path directory) throws Exception {
    cluster = Cluster.start(directory, 3);
    client = cluster.client(cluster.files.profile());
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  @Test
  void aReceiptSaysThatASilentHostsOpenWorkIsNotKnown() throws Exception {
    Agent agent = cluster.startAgent("host");
    Guard guard = cluster.openGuards("host", "cache", "ops", List.of("cache-1")).getFirst();
    Ticket ticket = Ticket.parse(await(client.grant(Grant.of("ada", "steps", "labs"))));

    try (Permit _ = Cluster.beginStubbornEffect(guard, ticket)) {
      agent.halt();
      Receipt receipt = client.revoke(Targets.patient("ada")).await();

      assertThat(ReceiptText.render(receipt).replaceAll("\\s+", " "))
          .contains("Work may also have been open on a host whose lease expired");
    }
  }

  @Test
  void aComponentIsListedWhileItsHostIsBetweenTwoAgents() throws Exception {
    Agent agent = cluster.startAgent("host");
    cluster.openGuards("host", "cache", "ops", List.of("cache-1"));
    assertThat(client.revoke(Targets.patient("ada")).await().counts().total()).isOne();

    agent.close();
    Receipt between = client.revoke(Targets.patient("bob")).await();

    assertThat(between.counts().total()).as("components in the receipt").isOne();
  }
}
