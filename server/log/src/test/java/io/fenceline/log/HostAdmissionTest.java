package io.fenceline.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.fenceline.protocol.Authority;
import io.fenceline.protocol.CertificateTerms;
import io.fenceline.protocol.Credential;
import io.fenceline.protocol.HostCertificates;
import io.fenceline.protocol.Identity;
import java.io.IOException;
import java.security.KeyPair;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HostAdmissionTest {
  private final Authority authority = Authority.create();
  private final Map<String, String> settings = new HashMap<>();

  /** A node whose peers have not yet closed their links to it. */
  private final Service service =
      Reflection.newProxy(
          Service.class,
          (_, method, _) ->
              switch (method.getName()) {
                case "settings" -> Map.copyOf(settings);
                case "catchUp" -> CompletableFuture.completedFuture(null);
                case "agreedTime" -> Optional.of(Instant.now());
                default -> throw new UnsupportedOperationException(method.getName());
              });

  @Test
  void aWithdrawnNodeLeavesTheRenewalOfItsHostsToTheOthers() throws IOException {
    Credential withdrawn = authority.issueNode("n1", List.of());
    CertificateTerms host = enrolledBy(withdrawn);
    settings.put(LogNode.WITHDRAWN + withdrawn.id(), "admin");

    assertThat(renewedBy(withdrawn, host)).isEmpty();
    assertThat(renewedBy(authority.issueNode("n2", List.of()), host)).isPresent();
  }

  private CertificateTerms enrolledBy(Credential node) throws IOException {
    KeyPair keys = HostCertificates.newKeys();
    Identity identity = new Identity(Credential.Role.HOST, "h1", "4abc");
    ByteString chain =
        HostCertificates.issue(
            node, identity, 0, keys.getPublic(), Instant.now(), Authority.HOST_LIFETIME);
    CertificateTerms host =
        Credential.of(node.authority(), HostCertificates.readChain(chain), keys.getPrivate())
            .terms();
    var record =
        new CredentialRecords(service, node).claim(CredentialRecord.ofHost(host)).getSetting();
    settings.put(record.getKey(), record.getValue());
    return host;
  }

  private Optional<ByteString> renewedBy(Credential node, CertificateTerms host) {
    return new HostAdmission(service, node)
        .renew(host, HostCertificates.newKeys().getPublic(), false)
        .join()
        .chain();
  }
}
