package io.fenceline.api;

import io.fenceline.client.Accepted;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.GroupReplies;
import io.fenceline.client.Profile;
import io.fenceline.client.Targets;
import io.fenceline.client.Wire;
import io.fenceline.protocol.Credential;
import io.fenceline.receipt.Component;
import io.fenceline.receipt.Counts;
import io.fenceline.receipt.ExpiredHost;
import io.fenceline.receipt.Moment;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a node that has just started send itself requests that change nothing. Clients keep to the
 * leader, so a follower would otherwise load and compile this code in the middle of a failover.
 */
record Rehearsal(Profile self) implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);
  private static final int ROUNDS = 300;

  /** Runs in the background. Interrupt the thread to end it early. */
  static Thread start(ServerConfig config, Tokens tokens) {
    Token token = tokens.issue("rehearsal", Set.of(Role.GRANT, Role.REVOKE));
    Profile self =
        new Profile(
            List.of(config.apiListen()),
            config.keys().resolve(Credential.AUTHORITY_FILE),
            token.text());
    return Thread.ofPlatform().name("api-rehearsal").daemon().start(new Rehearsal(self));
  }

  @Override
  public void run() {
    Wire.prepareToEncode(
        Accepted.class,
        Receipt.class,
        Moment.class,
        Target.class,
        Counts.class,
        Component.class,
        ExpiredHost.class,
        GroupReplies.Outcomes.class,
        GroupReplies.Receipts.class);
    try (FencelineClient client = FencelineClient.open(self)) {
      for (int round = 0; round < ROUNDS; round++) {
        // A lookup goes through the log. A revoke of a blank patient goes up to it, and is refused.
        client.lookUp(Targets.grant("rehearsal", "rehearsal", "rehearsal")).get();
        client.revoke(Targets.patient(" ")).complete().handle((_, _) -> true).get();
      }
    } catch (InterruptedException _) {
      // The node is closing.
    } catch (IOException | ExecutionException e) {
      LOG.info("The API's rehearsal ended early: {}", e.getMessage());
    }
  }
}
