package io.fenceline.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.fenceline.protocol.Authority;
import io.fenceline.protocol.CertificateTerms;
import io.fenceline.protocol.Credential;
import io.fenceline.protocol.HostCertificates;
import io.fenceline.protocol.Identity;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.SettingRequest;
import java.io.IOException;
import java.security.KeyPair;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

class HostAdmissionTest {
  private final Authority authority = Authority.create();
  private final Map<String, String> settings = new ConcurrentHashMap<>();

  /** A node whose peers have not yet closed their links to it. */
  private final Service service =
      Reflection.newProxy(
          Service.class,
          (_, method, arguments) ->
              switch (method.getName()) {
                case "settings" -> Map.copyOf(settings);
                case "catchUp" -> CompletableFuture.completedFuture(null);
                case "agreedTime" -> Optional.of(Instant.now());
                case "limitedSettings" -> settings.size();
                case "submit" -> set(((Request) arguments[0]).getSetting());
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

  @Test
  void aHostThatANodeHasRenewedJustBeforeItsWithdrawalRenewsItsFormerKey() throws IOException {
    Credential first = authority.issueNode("n1", List.of());
    Credential second = authority.issueNode("n2", List.of());
    CertificateTerms host = enrolledBy(first);
    settings.put(LogNode.WITHDRAWN + first.id(), "admin");
    KeyPair keys = HostCertificates.newKeys();
    ByteString chain =
        new HostAdmission(service, second)
            .renew(host, keys.getPublic(), false)
            .join()
            .chain()
            .orElseThrow();
    settings.put(LogNode.WITHDRAWN + second.id(), "admin");

    var third = new HostAdmission(service, authority.issueNode("n3", List.of()));

    assertThat(third.judge(termsOf(second, chain, keys)).refusal)
        .isEqualTo(HostCertificates.ISSUER_WITHDRAWN);
    assertThat(third.renew(host, HostCertificates.newKeys().getPublic(), false).join().chain())
        .isPresent();
  }

  private CompletableFuture<Answer> set(SettingRequest setting) {
    settings.put(setting.getKey(), setting.getValue());
    return CompletableFuture.completedFuture(Answer.getDefaultInstance());
  }

  private static CertificateTerms termsOf(Credential node, ByteString chain, KeyPair keys)
      throws IOException {
    return Credential.of(node.authority(), HostCertificates.readChain(chain), keys.getPrivate())
        .terms();
  }

  private CertificateTerms enrolledBy(Credential node) throws IOException {
    KeyPair keys = HostCertificates.newKeys();
    Identity identity = new Identity(Credential.Role.HOST, "h1", "4abc");
    ByteString chain =
        HostCertificates.issue(
            node, identity, 0, keys.getPublic(), Instant.now(), Authority.HOST_LIFETIME);
    CertificateTerms host = termsOf(node, chain, keys);
    var _ =
        set(new CredentialRecords(service, node).claim(CredentialRecord.ofHost(host)).getSetting());
    return host;
  }

  private Optional<ByteString> renewedBy(Credential node, CertificateTerms host) {
    return new HostAdmission(service, node)
        .renew(host, HostCertificates.newKeys().getPublic(), false)
        .join()
        .chain();
  }
}
