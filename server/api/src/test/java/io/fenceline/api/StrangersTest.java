package io.fenceline.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.api.http.RequestKind;
import java.net.InetAddress;
import java.net.http.HttpClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Callers who have no token yet. */
@Timeout(60)
class StrangersTest extends OnHeldNode {
  private static final String PATH = "/v1/sign-ins/device";

  @Test
  void aFloodFromOneAddressHoldsUpNoSignInFromAnother() throws Exception {
    node.service().caughtUp = new CompletableFuture<>();
    Http flooder = http.as("");
    List<CompletableFuture<Http.Response>> flood =
        Stream.generate(() -> flooder.sendAsync("POST", PATH, "{}"))
            .limit(RequestKind.APPROVAL.maxOpen + 1L)
            .toList();
    await().until(() -> flood.stream().anyMatch(CompletableFuture::isDone));
    assertThat(flooder.post(PATH, "{}").status()).isEqualTo(429);

    try (HttpClient elsewhere =
        HttpClient.newBuilder()
            .sslContext(http.client().sslContext())
            .localAddress(InetAddress.getByName("127.0.0.2"))
            .build()) {
      Http other = new Http(elsewhere, http.address(), "", http.contract());

      // A field that is refused at once shows that the request had a place.
      assertThat(other.post(PATH, "{'unknown':1}").status()).isEqualTo(400);
    } finally {
      node.service().caughtUp.complete(null);
    }
  }
}
