package io.fenceline.protocol;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.Test;

class AcquaintancesTest {
  private static final SSLEngine NO_ENGINE = null;

  @Test
  void aVerdictHoldsOnlyForThatCertificateInThatPart() throws Exception {
    Authority authority = Authority.create();
    Acquaintances trust = new Acquaintances(authority.certificate(), false);
    X509Certificate[] host = {authority.issueHost("h1").certificate()};
    X509Certificate[] namesake = {Authority.create().issueHost("h1").certificate()};

    for (int visit = 0; visit < 2; visit++) {
      trust.checkClientTrusted(host, "EC", NO_ENGINE);
      assertThatThrownBy(() -> trust.checkServerTrusted(host, "UNKNOWN", NO_ENGINE))
          .hasMessageContaining("does not permit use for TLS server");
      assertThatThrownBy(() -> trust.checkClientTrusted(namesake, "EC", NO_ENGINE))
          .isInstanceOf(CertificateException.class);
    }
  }
}
