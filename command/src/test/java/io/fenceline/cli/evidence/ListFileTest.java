package io.fenceline.cli.evidence;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import io.fenceline.client.Affected;
import io.fenceline.receipt.AffectedGrant;
import io.fenceline.receipt.ListStatement.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ListFileTest {
  private static final Affected LIST = Affected.ofReceipt(5);

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "=1+1",
        "+1",
        "-1",
        "@SUM(A1)",
        "\uff1d1",
        "'a",
        "007",
        "SEPT2",
        "12-Dec-1980",
        "1MAR",
        "3 May",
        "Dec 12, 1980",
        "12DEC80 9:30 PM",
        "3 PM",
        "TRUE",
        "1E5",
        "2020-01-01",
        "1/2",
        "1.0",
        "123456789012"
      })
  void aNameThatASpreadsheetWouldRunOrChangeIsMarkedAsText(String name) throws IOException {
    assertThat(written(name)).isEqualTo("\"5\",\"'" + name + "\",\"a\",\"s\",\"ended\"\r\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"p-1", "May", "9434765919", "3f2c9d1a-77aa-4c1b", "a;=1", "Zo\u00eb, b"})
  void anyOtherIsLeftAsItIs(String name) throws IOException {
    assertThat(written(name)).contains(",\"" + name + "\",");
  }

  @Test
  void aHoldsRowDoesNotPassForARevokes() throws IOException {
    Path file = directory.resolve("list.csv");
    Files.writeString(file, "receipt,patient,app,scope,status\n5,p,a,s,ended\n");

    assertThat(read(file, Kind.REVOKE)).containsExactly(row("p"));
    assertThatThrownBy(() -> read(file, Kind.HOLD)).hasMessageContaining("row 2");
  }

  @Test
  void aLaterRunGoesOnAfterTheLastPageThatWasKept() throws IOException {
    Path file = directory.resolve("list.csv");
    try (PartialList first = new PartialList(file, LIST)) {
      first.append(ListFile.rows(List.of(row("p")), Kind.REVOKE));
      first.keep(LIST.withAfter("c1"), 1);
      first.append("\"5\",\"torn".getBytes(UTF_8));
    }
    assertThatThrownBy(() -> new PartialList(file, Affected.ofReceipt(6)))
        .hasMessageContaining("of another list");

    try (PartialList second = new PartialList(file, LIST)) {
      assertThat(second.next()).isEqualTo(LIST.withAfter("c1"));
      second.append(ListFile.rows(List.of(row("q")), Kind.REVOKE));
      second.publish(file);
    }

    assertThat(read(file, Kind.REVOKE)).containsExactly(row("p"), row("q"));
    assertThat(directory.toFile().list()).containsExactly("list.csv");
  }

  /** It also checks that the name is read back as it was. */
  private String written(String patient) throws IOException {
    byte[] rows = ListFile.rows(List.of(row(patient)), Kind.REVOKE);
    Path file = Files.write(directory.resolve("list.csv"), Bytes.concat(ListFile.HEADER, rows));
    assertThat(ListFile.isList(Files.readAllBytes(file))).isTrue();
    assertThat(read(file, Kind.REVOKE)).containsExactly(row(patient));
    return new String(rows, UTF_8);
  }

  private static AffectedGrant row(String patient) {
    return new AffectedGrant(5, patient, "a", "s", false);
  }

  private static List<AffectedGrant> read(Path file, Kind kind) throws IOException {
    List<AffectedGrant> rows = new ArrayList<>();
    ListFile.read(file, kind, rows::add);
    return rows;
  }
}
