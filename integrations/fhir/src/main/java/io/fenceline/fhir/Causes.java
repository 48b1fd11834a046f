package io.fenceline.fhir;

import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The Consents that take one grant away while its replacement may be in other files. An export from
 * before them lacks that replacement too, and so cannot show that there is none.
 */
record Causes(Plan plan, Target grant) {

  /**
   * The id of the last Consent to take the grant away in this run, or else empty. It is one whose
   * newest version the run has, so that the same export with all its pages settles the hold.
   */
  String newest() {
    return lastOf(takingAnew().filter(this::hasNewestOf));
  }

  /**
   * Whether this run has the newest version of a Consent about the grant, and is not from before
   * the one that the grant is held for. A server's writes never are. If the pause names none, it is
   * for the last one on record to take the grant away.
   */
  boolean areAtHand(Pause pause) {
    String id =
        pause.id().isEmpty() ? lastOf(plan.inEffect.stream().filter(this::takesIt)) : pause.id();
    List<Consent> cause = plan.inEffect.stream().filter(one -> one.id().equals(id)).toList();
    boolean isCurrent = !plan.isOfFiles() || cause.stream().anyMatch(this::hasNewestOf);
    return plan.inEffect.stream().anyMatch(plan::overrules)
        || plan.inEffect.stream()
            .filter(one -> isAboutIt(one) && hasNewestOf(one))
            .anyMatch(
                one -> isCurrent || cause.stream().allMatch(other -> isWrittenAfter(one, other)));
  }

  /** Names the Consents of this run that would have ended the grant, were it not held. */
  void reportWaiting() {
    String why =
        "a grant that it takes away is held for a missing page, and these files may be older, so IT"
            + " STAYS HELD; load all pages in one command, or use --overrule";
    takingAnew().forEach(one -> plan.findings.report(one, Outcome.Kind.REFUSED, null, why));
  }

  private Stream<Consent> takingAnew() {
    return plan.inEffect.stream()
        .filter(one ->
            withdrawnBy(one).anyMatch(name -> plan.isNew(one, name))
                || plan.deniesAnew(one, grant));
  }

  private static String lastOf(Stream<Consent> consents) {
    return consents.max(Comparator.comparing(Causes::writtenBy)).map(Consent::id).orElse("");
  }

  private boolean takesIt(Consent consent) {
    return plan.decisions.withdrawsByAnyName(consent, grant) || consent.denies(grant);
  }

  private boolean isAboutIt(Consent consent) {
    return takesIt(consent) || consent.permit(grant).isPresent();
  }

  /** One that still gives what is withdrawn is not the newest, even if nothing else orders them. */
  private boolean hasNewestOf(Consent consent) {
    return plan.change.hasRead(
        consent,
        version -> withdrawnBy(consent).anyMatch(name -> version.gives(name, plan.change.now())));
  }

  private Stream<Target> withdrawnBy(Consent consent) {
    return Stream.concat(Stream.of(grant), plan.decisions.underEachName(grant))
        .filter(consent.withdrawn()::contains);
  }

  private static boolean isWrittenAfter(Consent one, Consent other) {
    Instant written = one.version().updated();
    return written != null && written.isAfter(writtenBy(other));
  }

  /** The latest time at which it may have been written. */
  private static Instant writtenBy(Consent consent) {
    Instant written = consent.version().updated();
    return written == null ? Instant.MAX : written;
  }
}
