package io.fenceline.api;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static io.fenceline.client.FencelineClient.await;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.fenceline.api.HeldService.Held;
import io.fenceline.api.http.ApiLimits;
import io.fenceline.client.ApiProtocol;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Profile;
import io.fenceline.client.Revocation;
import io.fenceline.client.Targets;
import io.fenceline.protocol.Credential;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.receipt.Receipt;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The client's choices, against nodes whose every answer the test controls. */
@Timeout(60)
class ClientTest {
  private Cluster cluster;
  private HeldNode first;
  private HeldNode second;
  private Profile profile;

  @BeforeEach
  void start(@TempDir Path directory) throws IOException {
    cluster = new Cluster(directory, 3);
    first = cluster.closing(HeldNode.start(cluster.files.config("n1"), ApiLimits.DEFAULT));
    second = cluster.closing(HeldNode.start(cluster.files.config("n2"), ApiLimits.DEFAULT));
    first.service().leads = true;
    second.service().inTouch = false;
    profile = cluster.files.profile();
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void aRevokeFollowsTheLeadWithItsKeyWhileTheOldLeaderStillClaimsIt() throws Exception {
    Revocation<Receipt> revocation = cluster.client(profile).revoke(Targets.patient("p"));
    Held original = first.service().held.take();

    second.service().leads = true;
    second.service().inTouch = true;
    Held moved = second.service().held.take();
    moved.answer().complete(accepted(1));
    second.applyRevokes(1);
    second.applySeal(1);

    assertThat(moved.request()).isEqualTo(original.request());
    assertThat(moved.request().getRevoke().getIdempotencyKey())
        .isEqualTo(revocation.idempotencyKey());
    assertThat(revocation.await().id()).isOne();
  }

  @Test
  void onceAcceptedOnlyTheWaitMoves() throws Exception {
    second.applyRevokes(1);
    second.applySeal(1);
    Revocation<Receipt> revocation = cluster.client(profile).revoke(Targets.patient("p"));
    first.service().held.take().answer().complete(accepted(1));
    await(revocation.accepted());

    first.service().inTouch = false;
    second.service().inTouch = true;

    assertThat(revocation.await().isComplete()).isTrue();
    assertThat(second.service().held).isEmpty();
  }

  @Test
  void aSlowAnswerIsNotAskedForTwiceAndARetryHintIsHonoured() throws Exception {
    Revocation<Receipt> revocation = cluster.client(profile).revoke(Targets.patient("p"));
    Held slow = first.service().held.take();
    assertThat(first.service().held.poll(700, MILLISECONDS)).isNull();

    long refusedNanos = System.nanoTime();
    Rejection.Builder overloaded = Rejection.newBuilder().setKind(Rejection.Kind.KIND_OVERLOADED);
    slow.answer().complete(Answer.newBuilder().setRejection(overloaded).build());
    first.service().held.take().answer().complete(accepted(1));

    assertThat(Duration.ofNanos(System.nanoTime() - refusedNanos))
        .isGreaterThan(Duration.ofMillis(50));
    assertThat(await(revocation.accepted()).first()).isOne();
  }

  @Test
  void tenThousandWaitsAreOpenAtOnce() throws Exception {
    int count = 10_000;
    List<Revocation<Receipt>> revocations = acceptMany(cluster.client(profile), count);
    assertThat(revocations).noneMatch(revocation -> revocation.complete().isDone());

    first.applySeal(count);

    assertThat(revocations.stream().map(revocation -> revocation.await().id()).distinct())
        .hasSize(count);
  }

  @Test
  void thousandsOfCallsMoveOnceAndAnAnswerFromTheOldNodeStillCounts() throws Exception {
    int count = 3_000;
    FencelineClient client = cluster.client(profile);
    List<Revocation<Receipt>> revocations = new ArrayList<>();
    revocations.add(client.revoke(Targets.patient("p")));
    Held oldest = first.service().held.take();
    while (revocations.size() < count) {
      revocations.add(client.revoke(Targets.patient("p")));
    }

    first.service().inTouch = false;
    second.service().inTouch = true;
    Awaitility.await().until(() -> !second.service().held.isEmpty());
    oldest.answer().complete(accepted(1));

    assertThat(await(revocations.getFirst().accepted()).first()).isOne();
    Set<String> keys = new HashSet<>();
    while (keys.size() < count) {
      Held moved = second.service().held.take();
      assertThat(keys.add(moved.request().getRevoke().getIdempotencyKey())).isTrue();
      moved.answer().complete(accepted(keys.size()));
    }
    revocations.forEach(revocation -> await(revocation.accepted()));
    // The window of 512 calls, of which four grouped revokes take one.
    assertThat(first.service().held).hasSizeLessThan(4 * 512 + ApiProtocol.MAX_GROUP);
  }

  @Test
  void aNodeGetsNoMoreThanTheWindowOfCallsThatAreNotGrouped() throws Exception {
    FencelineClient client = cluster.client(profile);
    // A grant that comes after a held withdrawal goes alone.
    var grants =
        IntStream.range(0, 3_000)
            .mapToObj(i -> new Grant(Targets.grant("p" + i, "a", "s"), 0, null, null, 7))
            .map(client::grant)
            .toList();

    Awaitility.await().until(() -> first.service().held.size() >= 512);
    Thread.sleep(500);
    assertThat(first.service().held).hasSize(512);
    assertThat(grants).noneMatch(CompletableFuture::isDone);
  }

  @Test
  void aGrantReachesALogThatIsBehindWithRevokes() throws Exception {
    FencelineClient client = cluster.client(profile);
    var revocations =
        IntStream.range(0, 6_000).mapToObj(i -> client.revoke(Targets.patient("p" + i))).toList();
    Awaitility.await().until(() -> first.service().held.size() >= 512);
    Thread.sleep(500);

    var grant = client.grant(Grant.of("new", "a", "s"));
    Thread.sleep(1_000);

    assertThat(revocations).noneMatch(revocation -> revocation.accepted().isDone());
    assertThat(grant).isNotDone();
    assertThat(first.service().held.stream().filter(each -> each.request().hasGrant()))
        .as("a grant behind a backlog of revokes")
        .hasSize(1);
  }

  @Test
  void aBlockedCallbackDoesNotMakeAHealthyNodeLookSilent() throws Exception {
    FencelineClient client = cluster.client(profile);
    Revocation<Receipt> blocking = client.revoke(Targets.patient("p"));
    Held released = first.service().held.take();
    Revocation<Receipt> bystander = client.revoke(Targets.patient("q"));
    Held kept = first.service().held.take();

    var blocked = blocking.accepted().thenRun(() -> sleepUninterruptibly(Duration.ofMillis(2_500)));
    released.answer().complete(accepted(1));
    blocked.get();

    assertThat(first.service().held.poll(300, MILLISECONDS)).isNull();
    kept.answer().complete(accepted(2));
    assertThat(await(bystander.accepted()).first()).isEqualTo(2);
  }

  @Test
  void givingUpSaysWhatEachNodeDidAndHowToResume() throws Exception {
    FencelineClient client = cluster.client(profile.withPatience(Duration.ofSeconds(3)));

    assertThatThrownBy(client.revoke(Targets.patient("p"), "my-key")::await)
        .hasMessageContainingAll(
            "healthy", "cannot-confirm", "refused", "may or may not", "my-key");
  }

  @Test
  void aNodeClosesPromptlyAfterAClientLeavesThousandsOfWaitsOpen() throws Exception {
    FencelineClient client = FencelineClient.open(profile);
    acceptMany(client, 10_000);

    client.close();

    assertTimeoutPreemptively(Duration.ofSeconds(20), first.api()::close);
  }

  @Test
  void closingFailsOpenAndLaterCalls() throws Exception {
    FencelineClient client = FencelineClient.open(profile);
    Revocation<Receipt> open = client.revoke(Targets.patient("p"));

    client.close();

    assertThatThrownBy(open::await).hasMessageContaining("closed");
    assertThatThrownBy(() -> await(client.status())).hasMessageContaining("closed");
  }

  @Test
  void aHostsCredentialCannotPoseAsALogNode() throws Exception {
    ServerConfig third = cluster.files.config("n3");
    cluster.files.issueHost("h1");
    for (String file : List.of(Credential.KEY_FILE, Credential.CERTIFICATE_FILE)) {
      Files.copy(
          cluster.files.hostDirectory("h1").resolve(file),
          third.keys().resolve(file),
          REPLACE_EXISTING);
    }
    HeldNode impostor = cluster.closing(HeldNode.start(third, ApiLimits.DEFAULT));
    Profile misled =
        profile.withNodes(List.of(third.apiListen())).withPatience(Duration.ofSeconds(3));

    assertThatThrownBy(cluster.client(misled).revoke(Targets.patient("p"))::await)
        .hasMessageContaining("SSL");
    assertThat(impostor.service().held).isEmpty();
  }

  private List<Revocation<Receipt>> acceptMany(FencelineClient client, int count)
      throws InterruptedException {
    first.applyRevokes(count);
    List<Revocation<Receipt>> revocations =
        IntStream.range(0, count).mapToObj(_ -> client.revoke(Targets.patient("p"))).toList();
    for (int id = 1; id <= count; id++) {
      first.service().held.take().answer().complete(accepted(id));
    }
    revocations.forEach(revocation -> await(revocation.accepted()));
    return revocations;
  }

  static Answer accepted(long id) {
    return Answer.newBuilder().setFirstPosition(id).setEvent(2).build();
  }
}
