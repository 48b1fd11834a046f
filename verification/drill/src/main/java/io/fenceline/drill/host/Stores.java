package io.fenceline.drill.host;

import io.fenceline.drill.pb.Job;
import io.fenceline.drill.pb.Notices;
import io.fenceline.drill.workload.Population;
import io.fenceline.drill.workload.Workload.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.IntHashSet;

/**
 * One host's share of the stores, one for each kind of component. A row keeps the ticket that it
 * was written under. Only the importers' store hears of deletions, and it forgets them at each
 * compaction. So nothing but the guard stands between a reader and a revoked row.
 */
@SuppressWarnings("BadInstanceof") // It names a value that may be null.
final class Stores {
  /** Each call of {@link #toProbe} looks at this many revoked grants, old and new. */
  private static final int LOOKS = 200;

  private static final int ROWS_PER_APP = 200;

  /** A stored row, and the store that holds it. */
  record Row(Kind store, Job job) {}

  private final Population population;
  private final Map<Kind, Int2ObjectHashMap<Job>> tables = new EnumMap<>(Kind.class);
  private final Int2ObjectHashMap<Job> records;
  private final Int2IntHashMap deletionMarkers = new Int2IntHashMap(-1);
  private final IntHashSet known = new IntHashSet();
  private final IntArrayList revoked = new IntArrayList();
  private final Queue<Integer> justRevoked = new ArrayDeque<>();
  private int cursor;

  /** Tables start at about their final size, as growing one would hold up every commit. */
  Stores(Population population, int expectedRows) {
    this.population = population;
    records = new Int2ObjectHashMap<>(expectedRows, 0.8f);
    for (Kind kind : Kind.values()) {
      tables.put(
          kind, kind == Kind.IMPORTER ? records : new Int2ObjectHashMap<>(expectedRows, 0.8f));
    }
  }

  /** The last write wins, unless a deletion marker outranks it. */
  @SuppressWarnings("NullAway") // Every kind has a table.
  void write(Kind store, Job job) {
    if (store != Kind.IMPORTER || job.getEpoch() >= deletionMarkers.get(job.getGrant())) {
      tables.get(store).put(job.getGrant(), job);
    }
  }

  void note(Notices notices) {
    for (int i = 0; i < notices.getGrantsCount(); i++) {
      int grant = notices.getGrants(i);
      int epoch = Math.max(notices.getEpochs(i), deletionMarkers.get(grant));
      deletionMarkers.put(grant, epoch);
      if (records.get(grant) instanceof Job row && row.getEpoch() < epoch) {
        records.remove(grant);
      }
      watch(grant);
    }
    for (int app : notices.getAppsList()) {
      records.keySet().stream()
          .filter(grant -> population.appOf(grant) == app)
          .limit(ROWS_PER_APP)
          .toList()
          .forEach(this::watch);
    }
  }

  void compact() {
    deletionMarkers.clear();
  }

  /** A few rows of revoked grants: first those just revoked, then all of them in turn. */
  List<Row> toProbe(int most) {
    List<Row> rows = new ArrayList<>();
    for (int looks = Math.min(LOOKS, revoked.size()); looks > 0 && rows.size() < most; looks--) {
      Integer fresh = justRevoked.poll();
      cursor = fresh == null ? (cursor + 1) % revoked.size() : cursor;
      int grant = fresh == null ? revoked.getInt(cursor) : fresh;
      tables.forEach((store, table) -> {
        if (table.get(grant) instanceof Job job) {
          rows.add(new Row(store, job));
        }
      });
    }
    return rows;
  }

  private void watch(int grant) {
    if (known.add(grant)) {
      revoked.addInt(grant);
    }
    if (justRevoked.size() < LOOKS) {
      justRevoked.add(grant);
    }
  }
}
