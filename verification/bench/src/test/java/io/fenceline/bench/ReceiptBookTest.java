package io.fenceline.bench;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReceiptBookTest {
  private final ReceiptBook book = new ReceiptBook(2);

  @Test
  void timesFromTheScheduledMomentToTheLastWatcher() {
    book.accepted(5, 100, 130);
    book.acknowledged(0, 5, 140);
    book.acknowledged(1, 4, 150);
    assertThat(book.completeNanos().getTotalCount()).isZero();
    book.acknowledged(1, 7, 190);
    assertThat(book.acceptNanos().getMaxValue()).isEqualTo(30);
    assertThat(book.completeNanos().getMaxValue()).isEqualTo(90);
  }

  @Test
  void acknowledgementsMayOvertakeTheAnswer() {
    book.acknowledged(0, 5, 110);
    book.acknowledged(1, 5, 120);
    book.accepted(5, 100, 130);
    assertThat(book.completeNanos().getMaxValue()).isEqualTo(30);
  }

  @Test
  void aFencedWatcherIsCountedAndNotWaitedFor() {
    book.accepted(5, 100, 130);
    book.acknowledged(0, 5, 140);
    book.fenced(1, 900);
    assertThat(book.completeNanos().getMaxValue()).isEqualTo(800);
    assertThat(book.fencedWatchers()).isEqualTo(1);
  }
}
