package io.fenceline.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.fenceline.client.ConsentRecord;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.GrantState;
import io.fenceline.client.Problem;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The log's records of the batches of one file of grants that have set their ends. A repeat must
 * not set those again, since the patient may have moved one in between.
 *
 * <p>A run may die between a batch and its record. So it first notes how the batch's grants stand.
 * A repeat sends that batch again only if they still stand so, and under the same idempotency key.
 */
record GrantedBatches(FencelineClient client, String rows) {
  /** Format 1 lacks the last part, which has the ends that were named. */
  private static final Pattern VALUE =
      Pattern.compile("[12] (true|false) (\\p{XDigit}*) (\\p{XDigit}*) (\\S*) (\\S*)(?: (\\S*))?");

  /**
   * The rows of a batch whose ends have not been set.
   *
   * @param all whether no run has finished the batch
   * @param held the places of those that a hold, or a lack of room, has refused
   * @param named by their places, the earlier ends that their grants kept, as a run first named
   *     them
   */
  record Owed(boolean all, BitSet held, Map<Integer, Instant> named) {
    static Owed none() {
      return new Owed(false, new BitSet(), Map.of());
    }

    /** Whether no run has met that row's grant yet. */
    boolean isNew(int place) {
      return all || held.get(place);
    }

    boolean mayReplace(int place, @Nullable Instant end) {
      return isNew(place) || (end != null && end.equals(named.get(place)));
    }
  }

  /**
   * One batch's record.
   *
   * @param before empty, unless a run has begun to send it: a digest of its grants at that time
   * @param key that run's idempotency key
   */
  record Batch(String name, long revision, Owed owed, String before, String key) {
    static Batch unsent(String name, long revision) {
      return new Batch(name, revision, new Owed(true, new BitSet(), Map.of()), "", "");
    }

    /** Whether a run that may have sent it found its grants otherwise than they are now. */
    boolean isInDoubt(List<GrantState> now) {
      return !before.isEmpty() && !before.equals(digest(now));
    }

    Batch anew() {
      return unsent(name, revision);
    }
  }

  CompletableFuture<Batch> read(long batch) {
    return client
        .readConsentRecords(List.of(ConsentRecord.OF_BULK_GRANTS + rows + "/" + batch))
        .thenApply(found -> parse(found.getFirst()));
  }

  private static Batch parse(ConsentRecord stored) {
    if (stored.value().isEmpty() || stored.restored()) {
      return Batch.unsent(stored.key(), stored.revision());
    }
    Matcher parts = VALUE.matcher(stored.value());
    if (!parts.matches()) {
      throw SentBatches.ofALaterRelease();
    }
    Map<Integer, Instant> named = new HashMap<>();
    if (parts.group(6) != null) {
      ByteBuffer ends = ByteBuffer.wrap(Base64.getDecoder().decode(parts.group(6)));
      places(parts.group(3)).stream()
          .forEach(i -> named.put(i, Instant.EPOCH.plus(ends.getLong(), ChronoUnit.MICROS)));
    }
    Owed owed = new Owed(Boolean.parseBoolean(parts.group(1)), places(parts.group(2)), named);
    return new Batch(stored.key(), stored.revision(), owed, parts.group(4), parts.group(5));
  }

  private static BitSet places(String hex) {
    return BitSet.valueOf(HexFormat.of().parseHex(hex));
  }

  private static String hex(BitSet places) {
    return HexFormat.of().formatHex(places.toByteArray());
  }

  /** For one that is not in doubt. It yields the record as it then is. */
  CompletableFuture<Batch> begin(Batch known, List<GrantState> now) {
    return known.before.isEmpty()
        ? write(known, known.owed, digest(now), UUID.randomUUID().toString())
        : CompletableFuture.completedFuture(known);
  }

  CompletableFuture<Batch> finish(Batch begun, Owed left) {
    return write(begun, left, "", "");
  }

  private static String digest(List<GrantState> states) {
    Hasher digest = Hashing.sha256().newHasher();
    states.forEach(
        one -> digest.putString(one.epoch() + " " + one.ticket() + " " + one.ends() + "\n", UTF_8));
    return digest.hash().toString();
  }

  /** A batch whose rows are all named takes about 55,000 of a record's 64,000 characters. */
  private static String format(Owed owed, String before, String key) {
    BitSet named = new BitSet();
    ByteBuffer ends = ByteBuffer.allocate(Long.BYTES * owed.named.size());
    new TreeMap<>(owed.named)
        .forEach((place, end) -> {
          named.set(place);
          ends.putLong(ChronoUnit.MICROS.between(Instant.EPOCH, end));
        });
    String encoded = Base64.getEncoder().encodeToString(ends.array());
    return String.join(
        " ", "2", String.valueOf(owed.all), hex(owed.held), hex(named), before, key, encoded);
  }

  private CompletableFuture<Batch> write(Batch old, Owed owed, String before, String key) {
    String value = format(owed, before, key);
    Batch next = new Batch(old.name, old.revision + 1, owed, before, key);
    var written =
        client
            .writeConsentRecords(List.of(new ConsentRecord(old.name, old.revision, value, false)))
            .thenApply(_ -> next);
    // Until it is upgraded, a node lets only the role revoke write.
    return written.exceptionallyCompose(failure ->
        Throwables.getCausalChain(failure).stream()
                .anyMatch(cause ->
                    cause instanceof FencelineException refusal
                        && refusal.problem().is(Problem.Kind.FORBIDDEN))
            ? CompletableFuture.completedFuture(next)
            : written);
  }
}
