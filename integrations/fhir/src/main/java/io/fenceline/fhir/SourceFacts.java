package io.fenceline.fhir;

import io.fenceline.receipt.Target;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * What the source of some Consents knows of them, beyond what they say. Each test takes an id.
 *
 * @param mayExtend whether that Consent is newer than any end that one of its grants has
 * @param overrules whether it is newer than whatever its dates cannot be ordered against
 * @param releases whether the grants stand that they leave in doubt
 */
record SourceFacts(
    BiPredicate<String, Target> mayExtend,
    Predicate<String> overrules,
    Source source,
    boolean releases,
    Export export) {
  static final SourceFacts NONE =
      new SourceFacts((id, grant) -> false, id -> false, Source.WHOLE, false);

  SourceFacts(
      BiPredicate<String, Target> mayExtend,
      Predicate<String> overrules,
      Source source,
      boolean releases) {
    this(mayExtend, overrules, source, releases, Export.NONE);
  }

  /** Whether the files may leave out a replacement that was written with this version. */
  boolean mayLackRestOf(Version version) {
    return source == Source.PERHAPS_A_PART
        || source == Source.LACKS_PAGES
        || export.mayLackRestOf(version);
  }

  /**
   * A search for some patients' Consents lacks those of any other, whose Consent it may have moved.
   */
  SourceFacts about(String patient) {
    return source == Source.WHOLE && !export.covers().test(patient)
        ? new SourceFacts(mayExtend, overrules, Source.LACKS_PAGES, releases, export)
        : this;
  }

  SourceFacts overrulingNothing() {
    return new SourceFacts(mayExtend, id -> false, source, releases, export);
  }

  enum Source {
    /** Files that are known to hold a whole export. */
    WHOLE,
    /** Files that do not show whether others belong to them. */
    PERHAPS_A_PART,
    /** Files of an export of which a page is missing. */
    LACKS_PAGES,
    /** A server's writes. It refuses one that loses by its number. */
    WRITES
  }
}
