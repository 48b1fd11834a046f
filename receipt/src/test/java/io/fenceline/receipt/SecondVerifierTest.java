package io.fenceline.receipt;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Holds verifier/verify.mjs to the same answers as {@link Verifier}. Needs Node on the path. */
class SecondVerifierTest {
  @TempDir Path temp;

  @Test
  void itAcceptsTheExampleAndRefusesEveryForgery() throws Exception {
    assertThat(run(Example.KEY, List.of(Example.JSON.getBytes(UTF_8))))
        .singleElement()
        .asString()
        .startsWith("VERIFIED")
        .contains("all 6 components");
    assertThat(run(Example.KEY, Forgeries.all())).allMatch(line -> line.startsWith("REFUSED"));
  }

  @Test
  void bothTakeAReportOfTheFirstFormatForNoMoreThanItSays() throws Exception {
    String key = Files.readString(Path.of("src/test/resources/erasure-of-0.6.0.pub"));
    byte[] report = Files.readAllBytes(Path.of("src/test/resources/erasure-of-0.6.0.json"));

    String limit = "MAY BE ABOUT ITS LAST REVOKE ALONE";
    assertThat(Verifier.parse(key).verifyErasures(report).describe()).contains(limit);
    assertThat(run(key, List.of(report)).get(0)).startsWith("VERIFIED").contains(limit);
  }

  @Test
  void itHonoursTheKeyFile() throws Exception {
    List<byte[]> example = List.of(Example.JSON.getBytes(UTF_8));
    VerifierKey signer =
        Endorsement.read(Note.parse(Example.receipt().proof().endorsement())).key();
    assertThat(run(Example.KEY + "withdrawn " + signer, example).get(0)).contains("withdrawn");
    assertThat(run(SigningKey.generate("example").publicKey().toString(), example).get(0))
        .contains("not signed by the right key");
  }

  @Test
  void theTwoAgreeOnMangledFiles() throws Exception {
    Random random = new Random(2);
    List<byte[]> files =
        Stream.generate(() -> Forgeries.mangled(Example.JSON.getBytes(UTF_8), random))
            .limit(2_000)
            .toList();
    List<Boolean> expected =
        files.stream()
            .map(file -> catchThrowable(() -> Example.VERIFIER.verify(file)) == null)
            .toList();
    assertThat(expected).contains(true, false);
    assertThat(run(Example.KEY, files).stream().map(line -> line.startsWith("VERIFIED")))
        .isEqualTo(expected);
  }

  private List<String> run(String key, List<byte[]> receipts) throws Exception {
    return run(temp, key, receipts);
  }

  /** What it says of a key file that it cannot use. */
  static String complaintAbout(Path temp, String key) throws Exception {
    Path file = Files.writeString(temp.resolve("key"), key);
    Process node =
        new ProcessBuilder("node", "verifier/verify.mjs", file.toString(), "unread.json").start();
    String complaint = new String(node.getErrorStream().readAllBytes(), UTF_8);
    assertThat(node.waitFor()).isEqualTo(2);
    return complaint;
  }

  static List<String> run(Path temp, String key, List<byte[]> receipts) throws Exception {
    Files.writeString(temp.resolve("key"), key);
    List<String> command =
        new ArrayList<>(
            List.of("node", Path.of("verifier/verify.mjs").toAbsolutePath().toString(), "key"));
    for (int i = 0; i < receipts.size(); i++) {
      Files.write(temp.resolve(i + ".json"), receipts.get(i));
      command.add(i + ".json");
    }
    Process node =
        new ProcessBuilder(command).directory(temp.toFile()).redirectErrorStream(true).start();
    List<String> lines = new String(node.getInputStream().readAllBytes(), UTF_8).lines().toList();
    assertThat(lines).hasSameSizeAs(receipts);
    assertThat(node.waitFor())
        .isEqualTo(lines.stream().allMatch(line -> line.startsWith("VERIFIED")) ? 0 : 1);
    return lines;
  }
}
