package io.fenceline.raft;

import io.fenceline.raft.pb.Kind;
import io.fenceline.raft.pb.SurveyAnswer;
import io.fenceline.raft.pb.SurveyRequest;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;

/** The real node, as a {@link Gatekeeper} sees it. */
record GateNode(
    Engine engine, Peers peers, DataDirectory directory, Patience patience, TrustRequest trust)
    implements Gatekeeper.Node {

  @Override
  public long term() {
    return engine.term();
  }

  @Override
  public boolean isLeading() {
    return engine.isLeading();
  }

  @Override
  public LogEnd logEnd() {
    return engine.logEnd();
  }

  @Override
  public LogEnd syncedLogEnd() {
    return engine.syncedLogEnd();
  }

  @Override
  public Membership membership() {
    return engine.membership();
  }

  @Override
  public boolean isRepairing() {
    return directory.isRepairing();
  }

  @Override
  public int extraMillis() {
    return patience.extraMillis();
  }

  @Override
  public void ask(
      Member other, SurveyRequest request, long timeoutMillis, Consumer<Optional<Standing>> reply) {
    peers
        .link(other, Peers.Lane.CONTROL)
        .call(
            Kind.KIND_SURVEY,
            request.toByteString(),
            timeoutMillis,
            Reply.of(
                body -> reply.accept(Optional.of(Standing.of(SurveyAnswer.parseFrom(body)))),
                failure -> reply.accept(Optional.empty())));
  }

  @Override
  public void raiseTerm(long term) {
    engine.raiseTerm(term);
  }

  @Override
  public void repaired() throws IOException {
    directory.repaired();
  }

  @Override
  public boolean takeTrustRequest() throws IOException {
    return trust.take();
  }

  @Override
  public void answerTrustRequest(String refusal) throws IOException {
    trust.answer(refusal);
  }
}
