package io.fenceline.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConnectionPlacesTest {
  private static final int LIMIT = 1_600;

  private static final class Opened implements ConnectionPlaces.Connection {
    final boolean isBusy;
    boolean isOpen = true;

    Opened(boolean isBusy) {
      this.isBusy = isBusy;
    }

    @Override
    public boolean hasOpenCalls() {
      return isBusy;
    }

    @Override
    public void cutOff() {
      isOpen = false;
    }
  }

  private final ConnectionPlaces places = new ConnectionPlaces(LIMIT);

  @Test
  void aCallerThatLeaksLosesItsOldestConnections() {
    List<Opened> modest = open("modest", 5, false);
    List<Opened> leaked = open("careless", 10_000, false);
    List<Opened> later = open("later", 40, false);

    assertThat(modest).allMatch(each -> each.isOpen);
    assertThat(later).hasSize(40).allMatch(each -> each.isOpen);
    assertThat(leaked).hasSize(10_000);
    assertThat(leaked.getFirst().isOpen).isFalse();
    assertThat(leaked.getLast().isOpen).isTrue();
    assertThat(leaked.stream().filter(each -> each.isOpen)).hasSizeBetween(1_400, LIMIT - 45);
  }

  @Test
  void busyCallersKeepTheirCallsAndLeaveRoom() {
    List<Opened> modest = open("modest", 2, false);
    List<Opened> busy = open("busy", 10_000, true);
    List<Opened> second = open("second", 10_000, true);

    assertThat(busy).hasSizeBetween(1_400, 1_500).allMatch(each -> each.isOpen);
    assertThat(second).isNotEmpty().allMatch(each -> each.isOpen);
    assertThat(modest).allMatch(each -> each.isOpen);
    assertThat(open("newcomer", 1, false)).hasSize(1);
  }

  @Test
  void noNumberOfCallersPassesTheLimit() {
    int taken = 0;
    for (int i = 0; i < 2 * LIMIT; i++) {
      taken += open("caller " + i, 1, true).size();
    }
    assertThat(taken).isEqualTo(LIMIT);
  }

  @Test
  void aClosedConnectionFreesItsPlace() {
    List<Opened> first = open("busy", 10_000, true);
    first.forEach(places::giveBack);
    assertThat(open("busy", 10_000, true)).hasSameSizeAs(first);
  }

  /** Those that got a place. All come from one address, as through a balancer. */
  private List<Opened> open(String token, int count, boolean isBusy) {
    return Stream.generate(() -> new Opened(isBusy))
        .limit(count)
        .filter(each -> places.take(each, "balancer") && places.take(each, token))
        .toList();
  }
}
