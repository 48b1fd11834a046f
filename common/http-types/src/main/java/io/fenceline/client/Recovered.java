package io.fenceline.client;

import com.fasterxml.jackson.annotation.JsonValue;
import io.fenceline.receipt.Recovery;
import io.fenceline.receipt.Target;
import io.fenceline.receipt.Time;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * How far a cluster is with its last recovery.
 *
 * @param lostClusters the ids of the logs whose tickets it has carried, with the latest last
 * @param keptThrough the last of that log's receipts that the recovered state has
 * @param open whether the operator has applied what is known of the gap. Until then nothing is
 *     granted.
 * @param recovered how many grants were live
 * @param unconfirmed how many of those are still held by the recovery
 * @param keepsGap whether data from the gap is kept from purgers
 */
public record Recovered(
    Recovery recovery,
    List<String> lostClusters,
    long keptThrough,
    boolean open,
    int recovered,
    int unconfirmed,
    boolean keepsGap) {
  /** The case of a recovery's hold and confirmations, and of what it repeats from its gap. */
  public static String caseOf(long recovery) {
    return "recovery-" + recovery;
  }

  /** The case of the revokes that end the grants which nobody confirmed. */
  public static String caseOfUnconfirmed(long recovery) {
    return caseOf(recovery) + "-unconfirmed";
  }

  /** The reply that may hold one. */
  public record Last(@Nullable Recovered last) {}

  /**
   * The consent system's word on one grant.
   *
   * @param since since when it has stood unbroken, if that is known
   */
  public record Standing(
      String patient,
      String app,
      String scope,
      @Time @Nullable Instant since,
      @Time @Nullable Instant ends) {}

  /** What became of a {@link Standing}. */
  public enum Outcome {
    CONFIRMED,
    CONFIRMED_EARLIER,
    NOT_RECOVERED,
    TOO_RECENT,
    END_PASSED,
    /** It keeps a later end, which may come from an extension. Hold it until that is known. */
    END_IN_DOUBT;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** One for each item. */
  public record Outcomes(List<Outcome> outcomes) {}

  /** Where a listing goes on. */
  public record Place(@Nullable Integer fromApp, @Nullable String afterPatient) {
    public static final Place START = new Place(null, null);
  }

  /**
   * A recovered app.
   *
   * @param revokes the count in its cell, as the recovery found it
   * @param cell all of that cell
   * @param generation the index of the first of the lost clusters in which it had this number
   */
  public record App(String name, int number, int revokes, boolean held, int cell, int generation) {}

  /**
   * A recovered grant. It has a ticket if it is live and the caller may look tickets up. It is held
   * if a hold names its patient.
   */
  public record Item(Target target, @Nullable String ticket, boolean held) {}

  /**
   * A grant that has ended, with the number that it had in the last lost log, and that cell's
   * count.
   */
  public record Ended(Target target, int number, @Nullable Integer revokes) {}

  /** A page may be empty and still have a next one. Nodes of 0.5.0 list no ended grants. */
  public record Page(
      List<App> apps, List<Item> grants, @Nullable Place next, @Nullable List<Ended> ended) {}
}
