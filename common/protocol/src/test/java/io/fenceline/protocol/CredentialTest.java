package io.fenceline.protocol;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyPair;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.bouncycastle.util.io.pem.PemReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialTest {
  @TempDir Path root;

  @Test
  void aSavedAuthorityIssuesCredentialsThatSurviveSaving() throws Exception {
    Authority.create().save(root.resolve("authority"));
    Authority authority = Authority.load(root.resolve("authority"));
    Credential issued = authority.issueNode("n1", List.of("localhost", "127.0.0.1"));

    issued.save(root.resolve("n1"));
    Credential loaded = Credential.load(root.resolve("n1"));

    assertThat(loaded.role()).isEqualTo(Credential.Role.NODE);
    assertThat(loaded.name()).isEqualTo("n1");
    assertThat(loaded.id()).isEqualTo(issued.id()).isNotEqualTo(authority.issueHost("n1").id());
    assertThat(loaded.certificate().getSubjectAlternativeNames())
        .containsExactly(List.of(2, "localhost"), List.of(7, "127.0.0.1"));
    for (String key : List.of("authority/authority-key.pem", "n1/key.pem")) {
      assertThat(Files.getPosixFilePermissions(root.resolve(key)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
  }

  @Test
  void filesAreReadAsEditorsAndOtherToolsSaveThem() throws Exception {
    Credential issued = Authority.create().issueHost("h1");
    issued.save(root);
    for (String name : List.of("authority.pem", "certificate.pem", "key.pem")) {
      Path file = root.resolve(name);
      String text = Files.readString(file);
      try (PemReader independent = new PemReader(new StringReader(text))) {
        assertThat(independent.readPemObject().getContent()).isNotEmpty();
      }
      Files.writeString(file, "\ufeffsubject=CN=h1\r\n" + text.strip().replace("\n", " \r\n"));
    }

    assertThat(Credential.load(root).certificate()).isEqualTo(issued.certificate());
  }

  @Test
  void aChainThatIsCutShortIsNotTakenForItsFirstCertificate() throws Exception {
    Authority.create().issueHost("h1").save(root);
    Path file = root.resolve("certificate.pem");
    String text = Files.readString(file);
    Files.writeString(file, text + text.substring(0, 80));

    assertThatThrownBy(() -> Credential.load(root)).hasMessageContaining("is damaged");
  }

  @Test
  void filesThatAreMissingDamagedOrFromElsewhereAreRefusedByName() throws Exception {
    Credential credential = Authority.create().issueHost("h1");
    Authority.create().issueHost("h1").save(root.resolve("other"));
    Path directory = root.resolve("h1");

    for (String name : List.of("authority.pem", "certificate.pem", "key.pem")) {
      credential.save(directory);
      Path file = directory.resolve(name);
      String text = Files.readString(file);
      Files.copy(root.resolve("other").resolve(name), file, REPLACE_EXISTING);
      assertThatThrownBy(() -> Credential.load(directory)).hasMessageContaining(".pem");
      for (String damaged : List.of("", text.substring(0, 80), text.replaceAll("[a-c]", "!"))) {
        Files.writeString(file, damaged);
        assertThatThrownBy(() -> Credential.load(directory))
            .isInstanceOf(IOException.class)
            .hasMessageContaining(name);
      }
      Files.delete(file);
      assertThatThrownBy(() -> Credential.load(directory)).hasMessageContainingAll(name, "missing");
    }
  }

  @Test
  void aNodeCanIssueToHostsAloneAndAHostToNobody() throws Exception {
    Authority authority = Authority.create();
    Credential node = authority.issueNode("n1", List.of());
    Credential.Role host = Credential.Role.HOST;

    assertThat(issued(authority, node, host).terms().issuer()).isEqualTo(node.id());
    assertThatThrownBy(() -> issued(authority, node, Credential.Role.NODE))
        .isInstanceOf(IOException.class);
    assertThatThrownBy(() -> issued(authority, authority.issueHost("h2"), host))
        .isInstanceOf(IOException.class);
    assertThatThrownBy(() -> issued(Authority.create(), node, host))
        .isInstanceOf(IOException.class);
    Credential unsigned = issued(authority, node, host);
    List<X509Certificate> borrowed =
        List.of(unsigned.certificate(), authority.issueNode("n2", List.of()).certificate());
    assertThatThrownBy(() -> Credential.of(authority.certificate(), borrowed, unsigned.key()))
        .isInstanceOf(IOException.class);
  }

  @Test
  void aRenewalIsUsedUntilAnotherCredentialIsCopiedOverIt() throws Exception {
    Authority authority = Authority.create();
    Credential first =
        issued(authority, authority.issueNode("n1", List.of()), Credential.Role.HOST);
    Credential renewed =
        issued(authority, authority.issueNode("n2", List.of()), Credential.Role.HOST);
    first.save(root);
    renewed.saveAsRenewal(root);
    assertThat(Credential.load(root).terms()).isEqualTo(renewed.terms());
    assertThat(Files.getPosixFilePermissions(root.resolve(Credential.RENEWED_FILE)))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));

    Credential other = authority.issueHost("h1");
    other.save(root);
    assertThat(Credential.load(root).terms()).isEqualTo(other.terms());
  }

  @Test
  void aLoadDuringRenewalsGetsOneWholeRenewal() throws Exception {
    Authority authority = Authority.create();
    Credential node = authority.issueNode("n1", List.of());
    Credential one = issued(authority, node, Credential.Role.HOST);
    Credential two = issued(authority, node, Credential.Role.HOST);
    issued(authority, node, Credential.Role.HOST).save(root);
    one.saveAsRenewal(root);

    FutureTask<Void> renewals =
        new FutureTask<>(() -> {
          for (int i = 0; i < 300; i++) {
            (i % 2 == 0 ? two : one).saveAsRenewal(root);
          }
          return null;
        });
    new Thread(renewals).start();
    try {
      do {
        Credential loaded = Credential.load(root);
        assertThat(loaded.terms()).isIn(one.terms(), two.terms());
        assertThat(loaded.key()).isEqualTo((loaded.terms().equals(one.terms()) ? one : two).key());
      } while (!renewals.isDone());
    } finally {
      renewals.get();
    }
  }

  private static Credential issued(Authority authority, Credential issuer, Credential.Role role)
      throws IOException {
    KeyPair keys = HostCertificates.newKeys();
    var chain =
        HostCertificates.issue(
            issuer,
            new Identity(role, "h1", "4abc"),
            1,
            keys.getPublic(),
            Instant.now(),
            Duration.ofDays(1));
    return Credential.of(
        authority.certificate(), HostCertificates.readChain(chain), keys.getPrivate());
  }

  @Test
  void aNameCannotSmuggleARole() {
    assertThatThrownBy(() -> Authority.create().issueHost("h1,OU=node"))
        .hasMessageContaining("is not a name");
  }
}
