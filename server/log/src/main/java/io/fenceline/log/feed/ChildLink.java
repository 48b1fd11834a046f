package io.fenceline.log.feed;

import io.fenceline.protocol.AgentLink;
import io.fenceline.protocol.CertificateTerms;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An agent's link as a feeder carries it. Everything else treats it as a connection of its own. */
final class ChildLink implements AgentConnection {
  final FeederLink feeder;
  final int number;
  final CertificateTerms terms;
  Admission admission = Admission.SERVE;

  /** Set once it has said Hello. */
  @Nullable Session session;

  ChildLink(FeederLink feeder, int number, CertificateTerms terms) {
    this.feeder = feeder;
    this.number = number;
    this.terms = terms;
  }

  /** The link to all the children that have been handed over to the feeder. */
  ChildLink siblings() {
    return new ChildLink(feeder, AgentLink.ALL_HANDED, terms);
  }

  @Override
  public String host() {
    return terms.identity().name();
  }

  @Override
  public String credential() {
    return terms.identity().id();
  }

  @Override
  public void send(byte[] frame) {
    feeder.send(this, frame);
  }

  @Override
  public void send(List<byte[]> frames) {
    frames.forEach(this::send);
  }

  @Override
  public void expectAnswer() {
    feeder.expectAnswer(this);
  }

  @Override
  public boolean writable() {
    return feeder.connection().writable();
  }

  @Override
  public void close() {
    feeder.close(this);
  }
}
