package io.fenceline.log;

import static io.fenceline.log.OneNode.granting;
import static io.fenceline.log.OneNode.revoking;
import static io.fenceline.log.OneNode.target;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fenceline.harness.KnownBug;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.ReadAhead;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.LiftRequest;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.LookupRequest;
import io.fenceline.protocol.pb.OrderedRequest;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.Reply;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.Target;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request counts for what it costs, and no limit can be passed by asking for much at once. */
class WeightsTest extends OnOneNode {
  private static final Target WHOLE = target("big", "", "");

  @Test
  void aRequestThatIsTooHeavyNeverEntersTheLog() {
    node.grantAll(grants("big", 0, 10_000));
    int entries = node.entries.size();

    for (Target target : List.of(WHOLE, target("big", "app1", ""))) {
      assertThat(node.offer(revoking("", times(50, target))).resultNow().getRejection().getKind())
          .isEqualTo(Rejection.Kind.KIND_TOO_LARGE);
    }

    assertThat(node.entries).hasSize(entries);
    assertThat(node.ask(revoking("", times(49, WHOLE))).getTally().getEnded()).isEqualTo(10_000);
  }

  /** Raising a million cells takes the thread that renews leases about a second of processor. */
  @Test
  @KnownBug(name = "heavy-load-costs-leases", failsWith = "the cells that a renewal waits for")
  void aRenewalWaitsForNoMoreThanATenthOfASecondOfOneRequest() {
    node.grantAll(grants("big", 0, 10_000));
    node.commits = false;
    var reply = node.offer(revoking("", times(49, WHOLE)));

    node.passOneEntry();

    assertThat(reply.isDone() && reply.resultNow().hasRejection()).isFalse();
    assertThat(node.ledger.position() * 10_000)
        .as("the cells that a renewal waits for")
        .isLessThanOrEqualTo(100_000);
  }

  @Test
  void oneThatHasEnteredItAllTheSameChangesNothing() {
    node.grantAll(grants("big", 0, 10_000));
    var ordered = OrderedRequest.newBuilder().setRequest(revoking("", times(10_000, WHOLE)));
    var entry = LogEntry.newBuilder().setVersion(Ledger.FORMAT_VERSION).setRequest(ordered);

    Answer answer = node.ledger.apply(100, entry.build(), ReadAhead.NONE, true);

    assertThat(answer.getRejection().getKind()).isEqualTo(Rejection.Kind.KIND_TOO_LARGE);
    assertThat(node.ledger.position()).isZero();
  }

  @Test
  void readingManyLargeRowsCountsToo() {
    List<Target> oneOfEach = new ArrayList<>();
    for (int patient = 0; patient < 51; patient++) {
      node.grantAll(grants("p" + patient, 0, 10_000));
      oneOfEach.addAll(grants("p" + patient, 0, 1));
    }
    var lookup =
        Request.newBuilder().setLookup(LookupRequest.newBuilder().addAllTargets(oneOfEach));

    for (Request request :
        List.of(
            lookup.build(), granting(oneOfEach), revoking("", oneOfEach.toArray(Target[]::new)))) {
      assertThat(node.offer(request).resultNow().getRejection().getKind())
          .isEqualTo(Rejection.Kind.KIND_TOO_LARGE);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void heavySingleRevokesLeaveRoomForOthers(boolean grantsAreApplied) {
    CompletableFuture<Reply> granted = node.offer(granting(grants("big", 0, 10_000)));
    node.pass(grantsAreApplied ? 1 : 0);
    assertThat(granted.isDone()).isEqualTo(grantsAreApplied);

    int before = node.entries.size();
    long open =
        Stream.generate(() -> node.offer(revoking("", WHOLE)))
            .limit(4_000)
            .filter(reply -> !reply.isDone())
            .count();
    node.core.step();

    int admitted = node.entries.size() - before;
    assertThat(admitted).isBetween(1, 100);
    assertThat(open - admitted).as("queued outside the log").isBetween(32L, 1_000L);
    assertThat(node.offer(revoking("", OTHER))).isNotDone();
  }

  @Test
  void aLiftWeighsAsMuchAsARevokeOfWhatItsHoldCovers() {
    node.grantAll(grants("big", 0, 10_000));
    List<Long> holds =
        IntStream.range(0, 200)
            .mapToObj(i -> node.ask(HoldsTest.holding("c" + i, WHOLE).build()).getFirstPosition())
            .toList();
    int before = node.entries.size();

    assertThat(node.offer(lifting(holds)).resultNow().getRejection().getKind())
        .isEqualTo(Rejection.Kind.KIND_TOO_LARGE);
    holds.forEach(id -> node.offer(lifting(List.of(id))).isDone());
    node.core.step();

    assertThat(node.entries.size() - before).as("the lifts that enter at once").isBetween(1, 100);
  }

  @Test
  void aPageOfHoldsWeighsAsMuchAsItsBytes() {
    Target[] held =
        IntStream.range(0, 400)
            .mapToObj(i -> target("p" + i, "app", "s".repeat(4_096)))
            .toArray(Target[]::new);
    node.ask(HoldsTest.holding("case", held).build());
    Request.Builder page = Request.newBuilder();
    page.getListHoldsBuilder().setLimit(1_000);

    long taken =
        Stream.generate(() -> node.offer(page.build()))
            .limit(200)
            .filter(reply -> !reply.isDone())
            .count();

    assertThat(taken).as("those that queue outside the loop").isBetween(32L, 100L);
    node.pass(100);
    assertThat(node.ask(page.build()).getHoldsCount()).isEqualTo(400);
  }

  private static Request lifting(List<Long> holds) {
    return Request.newBuilder().setLift(LiftRequest.newBuilder().addAllHolds(holds)).build();
  }

  @Test
  void aRenewalWaitsBehindOneOfTheHeaviestRequestsAtMost() {
    Target[] oneOfEach = new Target[49];
    for (int patient = 0; patient < oneOfEach.length; patient++) {
      node.grantAll(grants("p" + patient, 0, 10_000));
      oneOfEach[patient] = grants("p" + patient, 0, 1).getFirst();
    }
    int before = node.entries.size();

    List<CompletableFuture<Reply>> replies =
        Stream.generate(() -> node.offer(revoking("", oneOfEach))).limit(4).toList();
    node.core.step();
    assertThat(node.entries).hasSize(before + 1);

    node.pass(50);
    assertThat(replies).allMatch(reply -> reply.resultNow().hasAnswer());
  }

  @Test
  void oneBatchCannotTakeAPatientPastTheLimit() {
    node.grantAll(grants("big", 0, 9_999));

    assertThat(node.ask(granting(grants("big", 9_999, 2))).getRejection().getReason())
        .contains("item 2", "10000 distinct grants");
    assertThat(node.ledger.grantCount()).isEqualTo(9_999);
    Target last = grants("big", 9_999, 1).getFirst();
    assertThat(node.ask(granting(List.of(last, last))).hasRejection()).isFalse();
    assertThat(node.ask(revoking("", last, target("big", "app1", "never"))).getTally().getEnded())
        .as("a full row stops no revoke")
        .isOne();
  }

  @Test
  void longScopesAreLimitedByTheirBytes() {
    List<Target> scopes =
        IntStream.range(0, 513)
            .mapToObj(i -> target("big", "smart", "%4096d".formatted(i).replace(' ', 's')))
            .toList();

    assertThat(node.ask(granting(scopes)).getRejection().getReason()).contains("item 513", "bytes");
    assertThat(node.ask(granting(scopes.subList(0, 512))).hasRejection()).isFalse();
  }

  private static List<Target> grants(String patient, int first, int count) {
    return IntStream.range(first, first + count)
        .mapToObj(i -> target(patient, "app" + i % 50, "s" + i))
        .toList();
  }

  private static Target[] times(int count, Target target) {
    return Collections.nCopies(count, target).toArray(Target[]::new);
  }

  @Test
  void aRepeatedGrantWhoseRowsHaveGrownIsNotCalledUndone() {
    List<Target> wide =
        IntStream.range(0, 10_000).mapToObj(i -> OneNode.target("wide" + i, "a", "s")).toList();
    Request keyed =
        OneNode.granting(wide).toBuilder().setCallKey(ByteString.copyFromUtf8("k")).build();
    assertThat(node.ask(keyed).getGrantsCount()).isEqualTo(wide.size());
    for (int app = 0; app < 50; app++) {
      String name = "more" + app;
      node.grantAll(wide.stream().map(each -> each.toBuilder().setApp(name).build()).toList());
    }

    assertThat(node.ask(keyed).getRejection().getReason()).contains("has taken effect");
    assertThat(node.offer(OneNode.granting(wide)).resultNow().getRejection().getReason())
        .contains("split it");
  }
}
