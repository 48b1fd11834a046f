package io.fenceline.client;

/**
 * What the log keeps for {@code fenceline-fhir}, or for {@code revoke --file}, under one key. Other
 * programs have no use for it.
 *
 * @param revision how often it has been written
 * @param value empty if it never was
 * @param restored it was last written before a restore, so later writes may have been lost
 */
public record ConsentRecord(String key, long revision, String value, boolean restored) {
  /** The key that says that a restore's gap is accepted. Only an administrator may write it. */
  public static final String ACCEPTED_GAP = "Restore/accepted";

  /** Begins the keys that say what bulk revokes have sent. They need only the role revoke. */
  public static final String OF_BULK_REVOKES = "Revoke/";

  /** The same for files of grants, and the role grant. */
  public static final String OF_BULK_GRANTS = "Grant/";

  /** The time zone of Consents' dates. Whoever confirms a recovery's grants must read it too. */
  public static final String ZONE = "Setting/zone";
}
