package io.fenceline.drill.driver;

import io.fenceline.checker.Recorder;
import io.fenceline.client.FencelineClient;
import io.fenceline.drill.part.PartContext;
import io.fenceline.receipt.RollCall;
import java.util.ArrayList;
import java.util.List;

/** Waits for each roll call in turn, and notes when it came. The stage's thread owns it. */
final class RollCalls {
  record Heard(long at, RollCall.Statement statement) {}

  private final PartContext stage;
  private final FencelineClient client;
  private final List<Heard> heard = new ArrayList<>();
  private long acceptedThrough;
  private long calledThrough;
  private volatile boolean asking;

  RollCalls(PartContext stage, FencelineClient client) {
    this.stage = stage;
    this.client = client;
  }

  void accepted(long position) {
    if (acceptedThrough == 0) {
      calledThrough = position - 1;
    }
    acceptedThrough = Math.max(acceptedThrough, position);
    if (!asking) {
      askForNext();
    }
  }

  /** Whether every accepted revoke has had its roll call, or asking has failed. Any thread. */
  boolean isSettled() {
    return !asking;
  }

  /** For any thread, once it is settled. */
  List<Heard> heard() {
    return heard;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The checker finds a roll call that never came.
  private void askForNext() {
    asking = calledThrough < acceptedThrough;
    if (asking) {
      client
          .rollCall(calledThrough + 1)
          .whenComplete((call, failure) -> {
            long at = Recorder.now();
            stage.run(() -> {
              if (failure == null) {
                heard.add(new Heard(at, call.statement()));
                calledThrough = call.statement().last();
                askForNext();
              } else {
                asking = false;
              }
            });
          });
    }
  }
}
