package io.fenceline.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.pb.Report;
import io.fenceline.protocol.pb.Summary;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Whom the summary of a lone revoke waits for. */
class TallyTest {
  private static final long LATE_MILLIS = 150;

  private long position;
  private long nowNanos;
  private long summarised;
  private final Tally tally = new Tally(1, () -> position, 0);
  private final Tally.Seat near = tally.seat(1, 1, report -> {});
  private final Tally.Seat far = tally.seat(2, 1, report -> {});

  @BeforeEach
  void list() {
    report(near, false);
    report(far, false);
    pass(1_000);
  }

  @Test
  void aHostThatWasLateHidesTheOthersNoMoreUntilItKeepsUp() {
    assertThat(isSummarisedWithoutFar(2 * LATE_MILLIS, false)).isFalse();
    assertThat(isSummarisedWithoutFar(2 * LATE_MILLIS, false)).isTrue();
    assertThat(isSummarisedWithoutFar(1, false)).isTrue();
    assertThat(isSummarisedWithoutFar(1, false)).isFalse();
  }

  @Test
  void aHostThatIsRefusedItsLeaseHidesNobody() {
    report(far, true);

    assertThat(isSummarisedWithoutFar(1, true)).isTrue();
  }

  @Test
  void aCrowdThatIsRefusedItsLeasesIsStillSummarised() {
    List<Report> whole = new ArrayList<>();
    List<Tally.Seat> crowd =
        IntStream.range(3, 103).mapToObj(name -> tally.seat(name, 1, whole::add)).toList();
    for (int round = 0; round < 10; round++) {
      whole.clear();
      position++;
      crowd.forEach(seat -> report(seat, true));
      pass(100);
    }

    assertThat(whole).isEmpty();
  }

  /** Says whether the near host's report of a new revoke is passed on at once. */
  private boolean isSummarisedWithoutFar(long farMillis, boolean unleased) {
    position++;
    report(near, false);
    pass(1);
    boolean atOnce = summarised == position;
    pass(farMillis);
    report(far, unleased);
    pass(1_000);
    return atOnce;
  }

  private void report(Tally.Seat seat, boolean unleased) {
    Report.Builder report = Report.newBuilder().setThrough(position).setUnleased(unleased);
    tally.reported(seat, report.setAcknowledgedThrough(position).build());
  }

  private void pass(long millis) {
    for (long i = 0; i < millis; i++) {
      nowNanos += TimeUnit.MILLISECONDS.toNanos(1);
      tally.isOverdue(TimeUnit.MILLISECONDS.toNanos(LATE_MILLIS), nowNanos);
      Summary summary = tally.take(nowNanos);
      summarised = summary == null ? summarised : summary.getThrough();
    }
  }
}
