package io.fenceline.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.base.Texts;
import io.fenceline.receipt.Printable;
import io.fenceline.receipt.Target;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * FHIR systems write one patient both as {@code 123} and as {@code Patient/123}. To the log those
 * are two patients, so a revoke of one leaves the other's grants live.
 */
public final class OtherSpelling {
  private static final String PREFIX = "Patient/";
  private static final Pattern REFERENCE = Pattern.compile("(?:.*/)?" + PREFIX + "([\\w.-]+)");

  private OtherSpelling() {}

  /** The same target with its patient written the other way, if it has one. */
  public static Optional<Target> of(Target target) {
    Matcher reference = REFERENCE.matcher(target.patient());
    String other = reference.matches() ? reference.group(1) : PREFIX + target.patient();
    return target.patient().isEmpty() || other.getBytes(UTF_8).length > Texts.MAX_BYTES
        ? Optional.empty()
        : Optional.of(new Target(other, target.app(), target.scope()));
  }

  public static String warning(Target other, long liveGrants) {
    return "patient '%s' has %s that this does not cover; if that is the same person, name that id too"
        .formatted(Printable.of(other.patient()), BulkSummary.liveGrants(liveGrants));
  }
}
