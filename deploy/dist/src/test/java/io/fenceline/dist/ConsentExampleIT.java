package io.fenceline.dist;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs examples/consent from the release's archive, outside the checkout. */
class ConsentExampleIT {
  @Test
  void oneCommandGoesFromAConsentToItsVerifiedWithdrawal(@TempDir Path directory) throws Exception {
    Shell shell = Shell.in(directory);
    String unpack = "tar xzf $0/build/release/fenceline-*.tar.gz --strip-components=1";
    shell.run(List.of("sh", "-c", unpack, Shell.HOME.toString())).expect(0);
    // An empty local repository, so that Fenceline's libraries can only come from the archive.
    Files.writeString(
        Files.createDirectory(shell.file(".m2")).resolve("settings.xml"),
        "<settings><mirrors><mirror><id>cache</id><mirrorOf>central</mirrorOf><url>%s</url></mirror></mirrors></settings>"
            .formatted(ReleaseIT.localRepository()));

    String out =
        shell
            .run(List.of("env", "MAVEN_OPTS=-Duser.home=" + directory, "examples/consent/run"))
            .expect(0)
            .out();
    System.out.println(out);
    assertThat(out)
        .contains(
            "runs on Java 17.",
            "a bundle of 1000 observations",
            "now gets 401: Bearer error=\"invalid_token\"",
            "A refresh gets invalid_grant",
            "fhir-service",
            "python-export",
            "VERIFIED receipt-1.json")
        .containsPattern("The export stopped at \\d{2,3} of 1000");
  }
}
