package io.fenceline.log.ledger;

import com.google.common.base.Utf8;
import io.fenceline.log.Limits;
import io.fenceline.protocol.pb.GrantItem;
import io.fenceline.protocol.pb.GrantRequest;
import io.fenceline.protocol.pb.LoadRow;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.Target;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * Says what a request will cost before any patient's row is read. The unit is one grant that is
 * read, or whose cell is raised.
 *
 * <p>Only large rows are counted, since the limit on a request's items bounds the others. Each has
 * its load in a small row of its own, and a filter in memory spares other patients that read.
 */
public final class RequestCosts {
  /** A row up to this load costs about as much as naming its patient does. */
  public static final int OF_AN_ITEM = 32;

  private static final int SCOPE_BYTES_PER_GRANT = 128;
  private static final int FILTER_BITS = 1 << 24;

  private final Rows rows;
  private volatile @Nullable AtomicLongArray filter;

  RequestCosts(Rows rows) {
    this.rows = rows;
    rows.scan(Rows.LOAD, LoadRow.parser(), row -> mark(row.getPatient()));
  }

  static int of(int grants, int scopeBytes) {
    return Math.max(grants, scopeBytes / SCOPE_BYTES_PER_GRANT);
  }

  /** The most that a grant request can add to each row, where that is more than a small row. */
  public static Map<String, Integer> growth(GrantRequest request) {
    Map<String, Integer> growth = new HashMap<>();
    for (GrantItem item : request.getItemsList()) {
      int bytes = Utf8.encodedLength(item.getTarget().getScope());
      growth.merge(
          item.getTarget().getPatient(), Math.ceilDiv(bytes, SCOPE_BYTES_PER_GRANT), Integer::sum);
    }
    growth.values().removeIf(load -> load <= OF_AN_ITEM);
    return growth;
  }

  /**
   * A large row counts once for being read, and again for each target that names no scope.
   *
   * @param growth what requests that come before it will add to rows
   */
  public long of(Request request, Map<String, Integer> growth) {
    return of(Requests.targets(request), growth);
  }

  public long of(List<Target> targets, Map<String, Integer> growth) {
    return of(targets, growth, 1);
  }

  /** As {@link #of}, but nearer to the time that it takes: reading a grant counts twice. */
  public long effortOf(List<Target> targets, Map<String, Integer> growth) {
    return of(targets, growth, 2);
  }

  private long of(List<Target> targets, Map<String, Integer> growth, int timesRead) {
    if (filter == null && growth.isEmpty()) {
      return 0;
    }
    Map<String, Integer> read = new HashMap<>();
    long load = 0;
    for (Target target : targets) {
      String patient = target.getPatient();
      if (mayBeLarge(patient) || growth.containsKey(patient)) {
        int row =
            read.computeIfAbsent(patient, _ -> stored(patient) + growth.getOrDefault(patient, 0));
        load += target.getScope().isEmpty() ? row : 0;
      }
    }
    return load + timesRead * read.values().stream().mapToLong(Integer::longValue).sum();
  }

  /** Why a request with this load cannot be served, or null if it can. */
  public static @Nullable Rejection excess(long load) {
    if (load <= Limits.REQUEST_LOAD) {
      return null;
    }
    return Requests.rejection(
        Rejection.Kind.KIND_TOO_LARGE,
        ("the request would go through %d grants of patients who have many, and the limit is"
                + " %d; name each patient once, or split it")
            .formatted(load, Limits.REQUEST_LOAD));
  }

  boolean hasLargeRows() {
    return filter != null;
  }

  /** Any thread may call. It is true before the store holds a large row. */
  boolean mayBeLarge(String patient) {
    AtomicLongArray bits = filter;
    return bits != null && (bits.get(bit(patient) / Long.SIZE) & 1L << bit(patient)) != 0;
  }

  void record(Patient patient) {
    record(patient.name(), patient.load());
  }

  void record(String patient, int load) {
    if (load > OF_AN_ITEM) {
      mark(patient);
      LoadRow row = LoadRow.newBuilder().setPatient(patient).setLoad(load).build();
      rows.put(Rows.key(Rows.LOAD, patient), row);
    }
  }

  private int stored(String patient) {
    byte[] row = rows.get(Rows.key(Rows.LOAD, patient));
    return row == null ? 0 : Rows.parse(LoadRow.parser(), row).getLoad();
  }

  private void mark(String patient) {
    AtomicLongArray bits = filter;
    if (bits == null) {
      bits = new AtomicLongArray(FILTER_BITS / Long.SIZE);
      filter = bits;
    }
    bits.accumulateAndGet(bit(patient) / Long.SIZE, 1L << bit(patient), (old, set) -> old | set);
  }

  private static int bit(String patient) {
    return Math.floorMod(patient.hashCode(), FILTER_BITS);
  }
}
