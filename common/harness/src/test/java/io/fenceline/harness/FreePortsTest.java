package io.fenceline.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FreePortsTest {
  @Test
  void givesNoPortTwice() {
    assertThat(IntStream.generate(FreePorts::one).limit(500)).doesNotHaveDuplicates();
  }

  @Test
  void passesOverAPortInUse() throws IOException {
    int first = FreePorts.inARow(3);
    try (var taken = new ServerSocket(first + 2, 1, InetAddress.getLoopbackAddress())) {
      assertThat(FreePorts.isFree(taken.getLocalPort())).isFalse();
      int second = FreePorts.inARow(3);
      assertThat(IntStream.range(second, second + 3)).allMatch(FreePorts::isFree);
    }
  }

  @Test
  void aPortWhoseServerIsDownIsStillClaimed() {
    int first = FreePorts.inARow(3);
    System.gc();

    assertThat(IntStream.range(first, first + 3))
        .allMatch(FreePorts::isFree)
        .noneMatch(port -> FreePorts.claim(port, 1));
  }

  @Test
  void claimsNoPortThatAServerListensOn() throws IOException {
    try (var taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThat(FreePorts.claim(taken.getLocalPort(), 1)).isFalse();
    }
  }
}
