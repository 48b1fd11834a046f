package io.fenceline.api;

import static io.fenceline.client.FencelineClient.await;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.IssuedToken;
import io.fenceline.client.Issuer;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No sign-in that had been stopped comes back with a backup. */
class RestoredSignInsIT extends OnOwnNodes {
  private static final Issuer.Rule POOL = new Issuer.Rule("sub", "agent", null, null, "web");
  private static final Issuer.Rule ANN =
      new Issuer.Rule("sub", "ann", List.of("admin"), null, null);
  private static final String ATTEMPT = "a".repeat(16);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void barsOutlastTheKeysAndAnIssuerMustBeTrustedAgain(boolean recovers) throws Exception {
    try (MockIssuer issuer = new MockIssuer()) {
      await(client.issuers().trust("corp", issuer.with(POOL, ANN)));
      String anns = issuer.sign(issuer.claims("ann"));
      await(client.withdraw(signIn(anns).id()));
      await(client.withdraw(signIn(issuer.sign(issuer.claims("agent"))).id()));
      Path backup = backUp(leader());
      await(client.issuers().remove("corp"));

      if (recovers) {
        recover(backup);
      } else {
        restore(backup);
      }
      cluster.log.startAll();
      awaitReady(NODES);

      assertThatThrownBy(() -> signIn(issuer.sign(issuer.claims("ann"))))
          .hasMessageContaining("does not trust");
      await(client.issuers().trust("corp", issuer.with(POOL, ANN)));
      assertThatThrownBy(() -> signIn(anns)).hasMessageContaining("has been used");
      IssuedToken pools = signIn(issuer.sign(issuer.claims("agent")));
      Http http = Http.to(cluster.files, leader(), HttpClient.Version.HTTP_2);
      assertThat(http.as(pools.token()).post("/v1/enrolments", "{}").detail())
          .contains("withdrawn");
    }
  }

  @Test
  void anIssuerDoesNotOutlastTheTokenKey() throws Exception {
    try (MockIssuer issuer = new MockIssuer()) {
      await(client.issuers().trust("thief", issuer.with(ANN)));
      cluster.log.stopAll();
      String key = Tokens.newKey();
      Files.writeString(cluster.files.directory().resolve("secrets/token.key"), key);
      for (String node : NODES) {
        Files.writeString(config(node).keys().resolve("token.key"), key);
      }
      cluster.log.startAll();
      awaitReady(NODES);
      client = cluster.client(cluster.profile("admin", Role.ADMIN));

      assertThatThrownBy(() -> signIn(issuer.sign(issuer.claims("ann"))))
          .hasMessageContaining("does not trust");
      await(client.issuers().trust("thief", issuer.with(ANN)));
      assertThat(signIn(issuer.sign(issuer.claims("ann")))).isNotNull();
    }
  }

  private IssuedToken signIn(String issuersToken) {
    return requireNonNull(await(client.issuers().signIn(issuersToken, ATTEMPT)).token());
  }
}
