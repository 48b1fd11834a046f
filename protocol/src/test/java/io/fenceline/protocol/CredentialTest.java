package io.fenceline.protocol;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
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
  void aNameCannotSmuggleARole() {
    assertThatThrownBy(() -> Authority.create().issueHost("h1,OU=node"))
        .hasMessageContaining("is not a name");
  }
}
