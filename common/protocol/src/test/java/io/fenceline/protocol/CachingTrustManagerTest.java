package io.fenceline.protocol;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.Test;

class CachingTrustManagerTest {
  private static final SSLEngine NO_ENGINE = null;

  @Test
  void aVerdictHoldsOnlyForThatCertificateInThatPart() throws Exception {
    Authority authority = Authority.create();
    CachingTrustManager trust =
        new CachingTrustManager(authority.certificate(), Credential.Role.NODE);
    X509Certificate[] host = {authority.issueHost("h1").certificate()};
    X509Certificate[] node = {authority.issueNode("n1", List.of("127.0.0.1")).certificate()};
    X509Certificate[] namesake = {Authority.create().issueHost("h1").certificate()};

    for (int visit = 0; visit < 2; visit++) {
      trust.checkClientTrusted(host, "EC", NO_ENGINE);
      trust.checkServerTrusted(node, "UNKNOWN", NO_ENGINE);
      assertThatThrownBy(() -> trust.checkServerTrusted(host, "UNKNOWN", NO_ENGINE))
          .isInstanceOf(CertificateException.class)
          .hasMessage("only a log node's certificate may serve");
      assertThatThrownBy(() -> trust.checkClientTrusted(namesake, "EC", NO_ENGINE))
          .isInstanceOf(CertificateException.class);
    }
  }
}
