package io.fenceline.api;

import io.fenceline.log.Caller;
import io.fenceline.log.Service;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.ClusterStatus;
import io.fenceline.protocol.pb.Progress;
import io.fenceline.protocol.pb.Reply;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.RevokeGroup;
import io.fenceline.receipt.Checkpoint;
import io.fenceline.receipt.Tally;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;

/** A log that answers nothing until the test does. */
final class HeldService implements Service {
  record Held(Request request, CompletableFuture<Answer> answer) {}

  final BlockingQueue<Held> held = new LinkedBlockingQueue<>();
  volatile boolean inTouch = true;
  volatile boolean leads;

  /** Runs on the submitter's thread, once its request is held. */
  volatile Runnable onSubmit = () -> {};

  volatile CompletableFuture<Void> caughtUp = CompletableFuture.completedFuture(null);
  volatile Map<String, String> settings = Map.of();

  @Override
  public CompletableFuture<Answer> submit(Request request, Caller caller) {
    return request.hasGroup() ? holdEach(request.getGroup()) : hold(request);
  }

  /** A group is answered once each of its revokes is, and refused if one of them is. */
  private CompletableFuture<Answer> holdEach(RevokeGroup group) {
    List<CompletableFuture<Answer>> each =
        group.getRevokesList().stream()
            .map(revoke -> hold(Request.newBuilder().setRevoke(revoke).build()))
            .toList();
    return CompletableFuture.allOf(each.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> {
          List<Answer> answers = each.stream().map(CompletableFuture::join).toList();
          Answer whole =
              Answer.newBuilder()
                  .addAllEach(answers)
                  .setEvent(answers.getFirst().getEvent())
                  .build();
          return answers.stream().filter(Answer::hasRejection).findAny().orElse(whole);
        });
  }

  private CompletableFuture<Answer> hold(Request request) {
    Held call = new Held(request, new CompletableFuture<>());
    held.add(call);
    onSubmit.run();
    return call.answer();
  }

  @Override
  public CompletableFuture<Void> catchUp() {
    return caughtUp;
  }

  @Override
  public CompletableFuture<ClusterStatus> status() {
    return CompletableFuture.completedFuture(ClusterStatus.getDefaultInstance());
  }

  @Override
  public CompletableFuture<Progress> progress(long position) {
    return noLeader();
  }

  @Override
  public List<CompletableFuture<Checkpoint.Signed>> askPeersToSign(Checkpoint checkpoint) {
    return List.of();
  }

  @Override
  public List<CompletableFuture<Tally.Signed>> askPeersToSign(Tally tally, long event) {
    return List.of();
  }

  @Override
  public int limitedSettings() {
    return 0;
  }

  @Override
  public Map<String, String> settings() {
    return settings;
  }

  @Override
  public boolean inTouch() {
    return inTouch;
  }

  @Override
  public Optional<Instant> agreedTime() {
    return Optional.empty();
  }

  @Override
  public Optional<Instant> wallTime() {
    return Optional.empty();
  }

  @Override
  public boolean leads() {
    return leads;
  }

  @Override
  public CompletableFuture<Void> compact() {
    return noLeader();
  }

  @Override
  public CompletableFuture<Void> addNode(String node, String address, String turn) {
    return noLeader();
  }

  @Override
  public CompletableFuture<Reply> confirmTime(long trueMicros, Caller caller) {
    return noLeader();
  }

  @Override
  public CompletableFuture<Void> removeNode(String node, String turn) {
    return noLeader();
  }

  @Override
  public CompletableFuture<Path> backUp(boolean withArchive) {
    return noLeader();
  }

  private static <T> CompletableFuture<T> noLeader() {
    return CompletableFuture.failedFuture(new IllegalStateException("no leader"));
  }
}
