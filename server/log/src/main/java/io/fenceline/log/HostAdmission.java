package io.fenceline.log;

import com.google.protobuf.ByteString;
import io.fenceline.log.feed.AgentConnection.Admission;
import io.fenceline.protocol.CertificateTerms;
import io.fenceline.protocol.Credential;
import io.fenceline.protocol.HostCertificates;
import java.security.PublicKey;
import java.time.Instant;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Judges hosts' certificates, and renews them. Dates count only by the time on which the log's
 * majority agrees. Any thread may call.
 */
final class HostAdmission {
  /** What a host may do. */
  enum Verdict {
    SERVE(""),
    /** It is served, and asked for a new key. */
    RENEW(""),
    /** It is only asked for a new key. */
    EXPIRED(""),
    FEEDER_EXPIRED("this feeder's credential has expired; issue it another"),
    WITHDRAWN("this host's credential has been withdrawn"),
    ISSUER_WITHDRAWN(HostCertificates.ISSUER_WITHDRAWN),
    FORGOTTEN("this host's credential expired too long ago to be renewed; enrol the host again"),
    REPLACED(
        "this copy of the host's credential has expired, and another copy has renewed it; withdraw it and enrol the host again");

    /** Empty unless the host is turned away. */
    final String refusal;

    Verdict(String refusal) {
      this.refusal = refusal;
    }
  }

  private final Service service;
  private final Credential node;
  private final CredentialRecords records;

  HostAdmission(Service service, Credential node) {
    this.service = service;
    this.node = node;
    this.records = new CredentialRecords(service, node);
  }

  boolean isWithdrawn(CertificateTerms host) {
    return records.isWithdrawn(host.identity().id());
  }

  Set<String> withdrawnNodes() {
    return records.withdrawnNodes();
  }

  /** Also has the log record a key that it sees in use for the first time. */
  Verdict judge(CertificateTerms shown) {
    boolean feeder = shown.identity().role() == Credential.Role.FEEDER;
    Verdict verdict = verdict(shown);
    if (verdict.refusal.isEmpty() && (feeder || isRecorded(shown))) {
      records.keep(CredentialRecord.ofHost(shown), () -> isNews(shown));
    }
    return !feeder
        ? verdict
        : switch (verdict) {
          case EXPIRED -> Verdict.FEEDER_EXPIRED;
          case RENEW -> Verdict.SERVE;
          default -> verdict;
        };
  }

  /**
   * Judges what a feeder says of a host's certificate. No key is recorded or certified on its word,
   * so that withdrawing a stolen feeder undoes all that it could do.
   */
  Admission judgeChild(CertificateTerms host) {
    return switch (verdict(host)) {
      case SERVE -> isRecorded(host) && isNews(host) ? Admission.VISIT : Admission.SERVE;
      case RENEW -> Admission.VISIT;
      case EXPIRED -> Admission.ONLY_VISIT;
      default -> Admission.REFUSE;
    };
  }

  private static boolean isRecorded(CertificateTerms host) {
    return host.isEndless() || !host.issuer().isEmpty();
  }

  private Verdict verdict(CertificateTerms host) {
    Optional<CredentialRecord> record = records.find(host.identity().id());
    if (isWithdrawn(host)) {
      return Verdict.WITHDRAWN;
    }
    // A stolen issuer could sign anything, so only a key that the log already knows is trusted.
    boolean orphaned = records.isWithdrawn(host.issuer());
    if (orphaned && record.filter(known -> isOf(known, host)).isEmpty()) {
      return Verdict.ISSUER_WITHDRAWN;
    }
    Optional<Instant> now = service.agreedTime();
    if (now.filter(host.ends()::isBefore).isPresent()) {
      boolean forgotten =
          record.isEmpty()
              && host.identity().role() == Credential.Role.HOST
              && records.mayBeForgotten(host.ends(), now.orElseThrow());
      return forgotten ? Verdict.FORGOTTEN : Verdict.EXPIRED;
    }
    // A holder whose key was replaced may find the new one on its disk, and is reported if not.
    boolean replaced = record.filter(known -> known.replaces(host)).isPresent();
    return orphaned || replaced || now.filter(host::isDue).isPresent()
        ? Verdict.RENEW
        : Verdict.SERVE;
  }

  /** The answer to a new key: a certificate for it, or else what the host may do without one. */
  record Renewal(Optional<ByteString> chain, Verdict verdict) {}

  /**
   * Fails unless the majority shows that this node has missed no withdrawal or renewal.
   *
   * @param again whether the host has been asked before on this connection. Its first answer may
   *     have crossed a renewal by its own standby.
   */
  CompletableFuture<Renewal> renew(CertificateTerms host, PublicKey key, boolean again) {
    return service.catchUp().thenApplyAsync(_ -> renewNow(host, key, again));
  }

  private Renewal renewNow(CertificateTerms host, PublicKey key, boolean again) {
    Verdict verdict = judge(host);
    Instant now = service.agreedTime().orElseThrow();
    // The host would give up a key that the other nodes know, for one that they refuse.
    boolean maySign = !records.isWithdrawn(node.id());
    if (!maySign || (verdict != Verdict.RENEW && verdict != Verdict.EXPIRED)) {
      return new Renewal(Optional.empty(), verdict);
    }
    String id = host.identity().id();
    Optional<CredentialRecord> record = records.find(id);
    if (record.filter(known -> known.replaces(host)).isPresent()) {
      if (!again) {
        return new Renewal(Optional.empty(), verdict);
      }
      records.noteCopy(id, now);
      return new Renewal(Optional.empty(), verdict == Verdict.EXPIRED ? Verdict.REPLACED : verdict);
    }
    int generation =
        1 + Math.max(host.generation(), record.map(CredentialRecord::generation).orElse(0));
    return new Renewal(
        Optional.of(
            HostCertificates.issue(node, host.identity(), generation, key, now, host.lifetime())),
        verdict);
  }

  private static boolean isOf(CredentialRecord record, CertificateTerms host) {
    return record.detail().equals(host.key()) && record.name().equals(host.identity().name());
  }

  private boolean isNews(CertificateTerms host) {
    return records
        .find(host.identity().id())
        .map(known -> !known.detail().equals(host.key()) && known.generation() < host.generation())
        .orElse(true);
  }
}
