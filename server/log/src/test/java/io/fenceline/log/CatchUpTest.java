package io.fenceline.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.Call;
import io.fenceline.protocol.pb.Reply;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader commits an entry each millisecond, so a lag in entries is one in milliseconds. */
class CatchUpTest implements CatchUp.Node {
  private final CatchUp catchUp = new CatchUp();
  private long committed;
  private double applied;
  private int questions;

  @ParameterizedTest
  @ValueSource(doubles = {1.2, 2, 10})
  void aNodeThatReturnsToABusyLogIsReadyOnlyOnceItIsNear(double speed) {
    replay(12_000, speed);

    assertThat(committed - applied).isLessThanOrEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.9, 1})
  void aNodeThatGainsNothingIsReadyAfterItsSecondLap(double speed) {
    replay(500, speed);

    assertThat(applied).isGreaterThan(500);
    assertThat(questions).isEqualTo(2);
  }

  @Test
  void aNodeThatMissedLittleAsksOnce() {
    replay(50, 2);

    assertThat(questions).isOne();
  }

  private void replay(long missed, double speed) {
    committed = missed;
    for (int millis = 0; millis < 120_000 && !catchUp.isDone(); millis++) {
      applied = Math.min((double) ++committed, applied + speed);
      catchUp.step(this, true, MILLISECONDS.toNanos(millis));
    }
    assertThat(catchUp.isDone()).isTrue();
  }

  @Override
  public boolean leads() {
    return false;
  }

  @Override
  public boolean holds(long index) {
    return index <= (long) applied;
  }

  @Override
  public void call(Call call, Consumer<Reply> reply) {
    questions++;
    reply.accept(Reply.newBuilder().setAnswer(Answer.newBuilder().setIndex(committed)).build());
  }
}
