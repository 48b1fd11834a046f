package io.fenceline.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.Reachable;
import io.fenceline.harness.FreePorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** It is not beside its class, since the harness depends on that module. */
@SuppressWarnings("AddressSelection") // They are numbers.
class ReachableTest {
  private final InetAddress one = InetAddress.getByName("127.0.0.1");
  private final InetAddress two = InetAddress.getByName("127.0.0.2");
  private final InetAddress[] both = {one, two};

  ReachableTest() throws IOException {}

  @Test
  void anAddressThatRefusesIsPassedOver() throws IOException {
    try (ServerSocket node = new ServerSocket(FreePorts.one(), 5, two)) {
      assertThat(Reachable.among(both, node.getLocalPort()).getAddress()).isEqualTo(two);
    }
  }

  @Test
  void soIsOneThatIsSilent() throws IOException {
    try (ServerSocket node = new ServerSocket(FreePorts.one(), 5, two);
        ServerSocket silent = new ServerSocket(node.getLocalPort(), 1, one);
        Socket first = new Socket(one, silent.getLocalPort());
        Socket second = new Socket(one, silent.getLocalPort())) {
      assertThat(first.isConnected() && second.isConnected()).as("its backlog is full").isTrue();

      assertThat(Reachable.among(both, node.getLocalPort()).getAddress()).isEqualTo(two);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void oneThatAcceptsAndServesNothingDoesNotWinEveryDial(int questionsPerDial) throws IOException {
    try (ServerSocket node = new ServerSocket(FreePorts.one(), 200, two);
        ServerSocket paused = new ServerSocket(node.getLocalPort(), 200, one)) {
      List<InetAddress> dialled = new ArrayList<>();
      for (int i = 1; i <= 40 * questionsPerDial; i++) {
        InetAddress found = Reachable.among(both, paused.getLocalPort()).getAddress();
        if (i % questionsPerDial == 0) {
          dialled.add(found);
        }
      }

      assertThat(dialled).contains(two);
    }
  }

  @Test
  void ifNoneAcceptsTheFirstIsLeftToFail() throws IOException {
    try (Socket deaf = new Socket()) {
      deaf.bind(new InetSocketAddress(FreePorts.one()));

      assertThat(Reachable.among(both, deaf.getLocalPort()).getAddress()).isEqualTo(one);
    }
  }
}
