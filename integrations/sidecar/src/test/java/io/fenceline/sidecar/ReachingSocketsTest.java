package io.fenceline.sidecar;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.fenceline.harness.FreePorts;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.SelfSignedCertificate;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;

class ReachingSocketsTest {
  @Test
  @SuppressWarnings("deprecation") // Its successor is in a further jar.
  void theKeysComeFromTheAddressThatAnswersAndOnlyUnderTheirName() throws Exception {
    SelfSignedCertificate own = new SelfSignedCertificate("localhost");
    InetAddress second = InetAddress.getByName("127.0.0.8");
    int port = FreePorts.one();
    HttpsServer issuer = HttpsServer.create(new InetSocketAddress(second, port), 0);
    issuer.setHttpsConfigurator(
        new HttpsConfigurator(of(SslContextBuilder.forServer(own.key(), own.cert()))));
    issuer.createContext(
        "/",
        call -> {
          call.sendResponseHeaders(200, 0);
          call.getResponseBody().write("keys".getBytes(UTF_8));
          call.close();
        });
    issuer.start();
    var sockets =
        new ReachingSockets(
            of(SslContextBuilder.forClient().trustManager(own.cert())).getSocketFactory(),
            name -> new InetAddress[] {InetAddress.getByName(name), second});
    var web = new DefaultResourceRetriever(30_000, 30_000, 100, true, sockets);
    try {
      assertThat(web.retrieveResource(URI.create("https://localhost:" + port).toURL()).getContent())
          .isEqualTo("keys");
      assertThatThrownBy(
              () -> web.retrieveResource(URI.create("https://127.0.0.9:" + port).toURL()))
          .isInstanceOf(SSLHandshakeException.class);
    } finally {
      issuer.stop(0);
      own.delete();
    }
  }

  private static SSLContext of(SslContextBuilder builder) throws SSLException {
    return ((JdkSslContext) builder.sslProvider(SslProvider.JDK).build()).context();
  }
}
