package io.fenceline.bench.size;

import io.fenceline.client.Grant;
import io.fenceline.protocol.pb.GrantRow;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Works out every grant from its index alone, so that the check needs no copy of them. Patients
 * have UUIDs and 3.3 grants each, and four grants in five end within a year.
 *
 * <p>The first {@code generated} are written straight into the ledger. They stand for consents that
 * were given in random order over the past year, of which a tenth have been revoked. Their patients
 * are in the order of their ids. Later ones are loaded through the API, in no order.
 */
record Nation(int generated, long foundedSeconds) {
  static final int APPS = 2_000;

  /** The grants that gave the apps their numbers come first. */
  static final int FIRST_NUMBER = APPS;

  private static final List<String> SCOPES =
      List.of("labs", "meds", "patient/*.rs", "patient/Observation.rs");
  private static final long PRIME = 2_654_435_761L;
  private static final long DAY = 86_400;
  private static final long YEAR = 365 * DAY;
  private static final int ROUNDS = 4;

  static String appName(int app) {
    return "app-" + app;
  }

  static long patientOf(long index) {
    return index * 3 / 10;
  }

  static long firstIndexOf(long patient) {
    return Math.ceilDiv(patient * 10, 3);
  }

  Target target(long index) {
    return new Target(patient(index), appName(app(index)), scope(index));
  }

  Grant grant(long index) {
    return new Grant(target(index), 0).until(end(index));
  }

  /** The n-th grant that the peak adds to the patients of so many grants. */
  Target added(long n, long grants) {
    long index = pick(1, n, grants);
    return new Target(patient(index), "new-" + index % 16, "scope-" + n / grants);
  }

  /** Spreads over so many grants, and repeats none until it has named them all. */
  static long pick(int series, long n, long grants) {
    return (n * PRIME + Math.floorMod(hash(series), grants)) % grants;
  }

  /** How often it had been revoked when the run began. */
  int earlierRevokes(long index) {
    return index < generated && isRevoked(number((int) index)) ? 1 : 0;
  }

  static boolean isRevoked(int number) {
    return number >= FIRST_NUMBER && Math.floorMod(hash(-number), 100) < 10;
  }

  static boolean isRevokedLately(int number) {
    return number >= FIRST_NUMBER && Math.floorMod(hash(-number), 100) == 0;
  }

  /** Of a generated grant. */
  GrantRow row(int index, int number) {
    return GrantRow.newBuilder()
        .setApp(app(index))
        .setScope(scope(index))
        .setNumber(number)
        .setGrantedIn(0)
        .setGrantedMillis(grantedMillis(number))
        .setEndsMicros(ends(index) ? endSeconds(number) * 1_000_000 : 0)
        .build();
  }

  int number(int index) {
    return FIRST_NUMBER + shuffle(index, false);
  }

  int index(int number) {
    return shuffle(number - FIRST_NUMBER, true);
  }

  String patient(long index) {
    long patient = patientOf(index);
    long high = hash(2 * patient);
    if (index < generated) {
      long stride = Long.divideUnsigned(-1, patientOf(generated) + 1);
      high = patient * stride + Long.remainderUnsigned(high, stride);
    }
    return new UUID(high, hash(2 * patient + 1)).toString();
  }

  private @Nullable Instant end(long index) {
    if (!ends(index)) {
      return null;
    }
    return Instant.ofEpochSecond(
        index < generated
            ? endSeconds(number((int) index))
            : foundedSeconds + DAY + Math.floorMod(hash(hash(index)), YEAR));
  }

  private long grantedMillis(int number) {
    return 1_000 * (foundedSeconds - YEAR)
        + (long) (1_000.0 * YEAR * (number - FIRST_NUMBER) / generated);
  }

  private long endSeconds(int number) {
    return grantedMillis(number) / 1_000 + YEAR + DAY;
  }

  private static boolean ends(long index) {
    return Math.floorMod(hash(~index), 5) != 0;
  }

  private static int app(long index) {
    return (Math.floorMod(hash(patientOf(index)), APPS) + (int) (index % 4) * 331) % APPS;
  }

  private static String scope(long index) {
    return SCOPES.get(Math.floorMod(hash(index), SCOPES.size()));
  }

  /** A Feistel network, which is run again until its result is in range. */
  private int shuffle(int value, boolean back) {
    int half = (33 - Integer.numberOfLeadingZeros(generated)) / 2;
    long mask = (1L << half) - 1;
    long at = value;
    do {
      for (int i = 0; i < ROUNDS; i++) {
        int round = back ? ROUNDS - 1 - i : i;
        int shift = round % 2 * half;
        at ^= (hash((at >> shift & mask) * ROUNDS + round) & mask) << (half - shift);
      }
    } while (at >= generated);
    return (int) at;
  }

  static long hash(long value) {
    long z = (value + 1) * 0x9E3779B97F4A7C15L;
    z = (z ^ z >>> 30) * 0xBF58476D1CE4E5B9L;
    z = (z ^ z >>> 27) * 0x94D049BB133111EBL;
    return z ^ z >>> 31;
  }
}
