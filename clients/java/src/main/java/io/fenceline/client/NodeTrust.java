package io.fenceline.client;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.Set;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.TrustManagerFactory;

/** Which certificates the client takes for a log node's. */
final class NodeTrust {
  private NodeTrust() {}

  /**
   * Validates as of the moment when the authority's own certificate starts, as every node's does.
   * So neither this machine's clock nor a renewal that was forgotten can stop a revoke.
   */
  static TrustManagerFactory of(Path authorityFile) throws IOException {
    try (InputStream in = Files.newInputStream(authorityFile)) {
      var authority =
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
      var rules = new PKIXBuilderParameters(Set.of(new TrustAnchor(authority, null)), null);
      rules.setRevocationEnabled(false);
      rules.setDate(authority.getNotBefore());
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(new CertPathTrustManagerParameters(rules));
      return factory;
    } catch (GeneralSecurityException e) {
      throw new IOException(authorityFile + " is not a PEM certificate", e);
    }
  }
}
