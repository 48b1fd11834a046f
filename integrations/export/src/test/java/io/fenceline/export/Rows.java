package io.fenceline.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.base.Ticket;
import io.fenceline.data.Ticketed;
import io.fenceline.testkit.TestCluster;
import java.util.List;
import java.util.stream.IntStream;

/** One line of text for each of many patients, who are named p0, p1 and so on. */
final class Rows {
  private Rows() {}

  static List<Ticketed<byte[]>> grant(TestCluster cluster, String scope, int patients, int bytes)
      throws Exception {
    List<Ticket> tickets = cluster.grantMany(scope, patients);
    return IntStream.range(0, patients)
        .mapToObj(
            i -> Ticketed.of(tickets.get(i), (i + " " + "x".repeat(bytes) + "\n").getBytes(UTF_8)))
        .toList();
  }

  /** The numbers of the patients whose lines these are. */
  static List<Integer> patients(List<String> lines) {
    return lines.stream().map(line -> Integer.valueOf(line.split(" ", -1)[0])).toList();
  }

  static List<Integer> allBut(int patients, Integer... leftOut) {
    return IntStream.range(0, patients).boxed().filter(i -> !List.of(leftOut).contains(i)).toList();
  }
}
