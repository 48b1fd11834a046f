package io.fenceline.api.endpoint;

import static io.fenceline.client.Hold.WITHDRAWN;

import io.fenceline.client.FencelineException;
import io.fenceline.log.Service;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.Hold;
import io.fenceline.protocol.pb.Request;
import io.fenceline.receipt.Moment;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.ExecutionException;

/**
 * Turns each hold of a withdrawn grant into a revoke once its day is over.
 *
 * <p>Every node does so by its own clock, and a hold is closed only once. Access has stopped
 * already, so being late costs nothing. Holds are in order of age, so a node reads past each only
 * once.
 */
public final class DueWithdrawals implements Runnable {
  private static final Duration GRACE = Duration.ofDays(1);
  private static final int AT_ONCE = 200;

  private final Service service;
  private final InstantSource clock;

  /** No withdrawn grant's hold up to this id is open. */
  private long done;

  public DueWithdrawals(Service service, InstantSource clock) {
    this.service = service;
    this.clock = clock;
  }

  @Override
  public void run() {
    try {
      for (List<Hold> old = nextOld(); !old.isEmpty(); old = nextOld()) {
        List<Long> due =
            old.stream()
                .filter(hold -> hold.getCaseReference().equals(WITHDRAWN) && !hold.getBar())
                .map(Hold::getId)
                .toList();
        if (!due.isEmpty()) {
          ask(ConnectorHolds.closing(due, true, "no replacement came within a day"));
        }
        done = old.getLast().getId();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (FencelineException | ExecutionException _) {
      // The log is busy or has no leader. The next run begins at the same hold.
    }
  }

  private List<Hold> nextOld() throws InterruptedException, ExecutionException {
    long limit = Moment.micros(clock.instant().minus(GRACE));
    Request.Builder request = Request.newBuilder();
    request.getListHoldsBuilder().setAfter(done).setLimit(AT_ONCE);
    return ask(request).getHoldsList().stream()
        .takeWhile(hold -> hold.getPlacedMicros() < limit)
        .toList();
  }

  private Answer ask(Request.Builder request) throws InterruptedException, ExecutionException {
    Answer answer = service.submit(request.build(), "").get();
    if (answer.hasRejection()) {
      throw LogClient.refusal(answer.getRejection());
    }
    return answer;
  }
}
