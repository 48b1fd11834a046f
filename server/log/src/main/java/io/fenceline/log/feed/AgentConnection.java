package io.fenceline.log.feed;

import com.google.common.primitives.Bytes;
import io.fenceline.protocol.CertificateTerms;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.pb.ToAgent;
import java.util.List;

/** A connection from an agent or a feeder. No method blocks. */
public interface AgentConnection {
  /** What a node makes of the certificate that a host has shown to a feeder. */
  enum Admission {
    SERVE,
    /** It is served, and must also show its certificate to a log node, or renew it there. */
    VISIT,
    /** It is served no more until it has done so. */
    ONLY_VISIT,
    REFUSE
  }

  /** The host or feeder that its certificate names. */
  String host();

  /** The id by which that certificate is withdrawn. */
  String credential();

  default boolean isFeeder() {
    return false;
  }

  /** Only for a feeder's connection. */
  default Admission admit(CertificateTerms child) {
    return Admission.SERVE;
  }

  /** Sends one or more messages, each made by {@link Framing#frame}. Links may share the array. */
  void send(byte[] frames);

  /** Sends single frames in one packet. */
  default void send(List<byte[]> frames) {
    send(frames.size() == 1 ? frames.getFirst() : Bytes.concat(frames.toArray(byte[][]::new)));
  }

  default void send(ToAgent message) {
    send(Framing.frame(message));
  }

  /** A feed follows, so whoever gathers this link's messages may wait a moment for a report. */
  default void expectAnswer() {}

  /** False while earlier messages are backed up. */
  boolean writable();

  /** How much of what has been sent is still waiting in this process. */
  default long unsentBytes() {
    return 0;
  }

  /** Ends the connection. {@code Core.closed} follows later. */
  void close();
}
