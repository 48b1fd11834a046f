package io.fenceline.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/**
 * Tests take their servers' ports from {@link FreePorts}, which never gives one twice. The kernel
 * does repeat its answer to port 0, and a case then inherits what an earlier one has left at that
 * port, such as a declaration to the gate (journal/bugs/declared-port-is-reused-in-test.md).
 */
class PortsLintTest {
  /** The first needs a port that FreePorts has not claimed. */
  private static final List<String> EXEMPT = List.of("FreePortsTest.java", "PortsLintTest.java");

  private static final String HOST = "[\\w.\"]+(\\([^()]*\\))?,\\s*";
  private static final Pattern OWN_PORT =
      Pattern.compile(
          String.join(
              "|",
              "(new (Server|Datagram)Socket|\\.listen|\\.setPort)\\(\\s*\\d",
              "new InetSocketAddress\\(\\s*(" + HOST + ")?0\\)",
              "\\.(bind|create)\\(\\s*new InetSocketAddress\\(\\s*(" + HOST + ")?\\d",
              "\\.bind\\(\\s*InetAddress\\.\\w+\\([^()]*\\),\\s*\\d",
              "\\.bind\\(\\s*(null|[^;]{0,40}:\\d+\")",
              "\\.port=0\\b|\\bRANDOM_PORT\\b"));

  @Test
  void noTestListensOnPortZeroOrOnAFixedOne() throws IOException {
    List<String> found = new ArrayList<>();
    for (Path file : TestSources.all()) {
      if (!EXEMPT.contains(file.getFileName().toString())) {
        OWN_PORT
            .matcher(Files.readString(file))
            .results()
            .forEach(match -> found.add(file.getFileName() + ": " + match.group()));
      }
    }

    assertThat(found).as("take these ports from FreePorts.one()").isEmpty();
  }

  @Test
  void knowsTheUsualWaysToListen() {
    assertThat(
            List.of(
                "new ServerSocket(0, 50, loopback)",
                "new DatagramSocket(\n 5353)",
                "new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)",
                "HttpServer.create(new InetSocketAddress(loopback, 8080), 0)",
                "server.bind(InetAddress.getLoopbackAddress(), 0)",
                "server.bind(Addresses.resolve(\"127.0.0.1:0\"))",
                "channel.bind(null)",
                "server.listen(0, \"127.0.0.1\")",
                "--server.port=0"))
        .allMatch(OWN_PORT.asPredicate());
    assertThat("HttpServer.create(new InetSocketAddress(loopback, FreePorts.one()), 0)")
        .doesNotContainPattern(OWN_PORT);
  }
}
