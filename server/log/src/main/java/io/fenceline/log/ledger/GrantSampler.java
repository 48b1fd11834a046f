package io.fenceline.log.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.fenceline.protocol.pb.ClosedHold;
import io.fenceline.protocol.pb.EpochRecord;
import io.fenceline.protocol.pb.Gap;
import io.fenceline.protocol.pb.GrantRow;
import io.fenceline.protocol.pb.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tells the epochs of many grants, at little cost to the ledger's thread. A grant's epoch is the
 * sum of what its row and its cells count. Other threads read and parse the rows, and the ledger's
 * own only adds the cells, once it has seen that a row is still as it was read.
 */
public final class GrantSampler {
  /** The grants that a target covers in one patient's row, as read after so many commits. */
  public static final class Read {
    private final Target target;
    private final Patient patient;
    private final List<GrantRow> grants = new ArrayList<>();
    private final long commits;

    private Read(Target target, Patient patient, List<App> apps, long commits) {
      this.target = target;
      this.patient = patient;
      this.commits = commits;
      for (int place : patient.find(target, apps)) {
        if (patient.get(place).hasGrantedIn()) {
          grants.add(patient.get(place));
        }
      }
    }

    /** What it takes to keep and to sample, in grants. */
    public int load() {
      return 1 + patient.load();
    }
  }

  /**
   * A grant that has been granted at some time.
   *
   * @param ownRevokes at least the number of revokes that have covered it and named its patient
   * @param appRevokes how often its app has been revoked as a whole
   */
  public record Grant(
      GrantRow row, String app, int appBase, int epoch, int ownRevokes, int appRevokes) {
    public boolean isLive() {
      return row.getGrantedIn() == epoch;
    }

    public EpochRecord record() {
      return GrantedEpochs.of(row).setUnrecordedFrom(row.getBase() + appBase).build();
    }
  }

  /** A patient's grants at one point of the history. */
  public record Sample(String patient, List<Grant> grants, long position, long event) {}

  private final Rows rows;
  private final Epochs epochs;
  private final OpenHolds holds;
  private final Gaps gaps;

  GrantSampler(Rows rows, Epochs epochs, OpenHolds holds, Gaps gaps) {
    this.rows = rows;
    this.epochs = epochs;
    this.holds = holds;
    this.gaps = gaps;
  }

  /** The times whose revokes a restore or a recovery has lost. */
  public List<Gap> gaps() {
    return gaps.forList();
  }

  /** The first key after this patient's. All patients come after the empty name. */
  public static byte[] keyAfter(String patient) {
    return Rows.key(Rows.PATIENT, patient + '\0');
  }

  public static byte[] keyAfterAll() {
    return new byte[] {Rows.PATIENT + 1};
  }

  public static String patientOf(byte[] key) {
    return new String(key, 1, key.length - 1, UTF_8);
  }

  /** Whether a patient's stored row has a grant to this app. Any thread may call. */
  public Predicate<byte[]> mentioning(String app) {
    List<App> named = epochs.apps().named(app);
    return row -> {
      for (App each : named) {
        if (PackedRows.hasGrantTo(each.number, row)) {
          return true;
        }
      }
      return false;
    };
  }

  /** Takes a row that was read after so many {@link #commits}. Any thread may call. */
  public Read parse(Store.Put row, Target app, long commits) {
    return new Read(app, Patient.stored(row), epochs.apps().named(app.getApp()), commits);
  }

  /** Reads the row of a target's patient. Any thread may call. */
  public Read read(Target target, long commits) {
    return read(target, target.getPatient(), commits);
  }

  /** Any thread may call. */
  public Read again(Read stale, long commits) {
    return read(stale.target, stale.patient.name(), commits);
  }

  private Read read(Target target, String name, long commits) {
    Patient patient = new Patient(name);
    patient.read(rows);
    return new Read(target, patient, epochs.apps().named(target.getApp()), commits);
  }

  /** Whether a hold has been closed without a revoke. Any thread may call. */
  public boolean wasLifted(long hold) {
    ClosedHold closed = holds.closed(hold);
    return closed != null && !closed.getRevoked();
  }

  public long commits() {
    return rows.commits();
  }

  public long liveGrants(String app) {
    return epochs.apps().named(app).stream().mapToLong(each -> each.liveGrants).sum();
  }

  /** A key that the nodes share, and that changes with each restore or recovery. */
  public byte[] cursorKey() {
    return Hashing.sha256()
        .newHasher()
        .putString("cursors of lists", UTF_8)
        .putLong(epochs.head().getFounded().getCluster())
        .putBytes(epochs.head().getFounded().getSecret().toByteArray())
        .hash()
        .asBytes();
  }

  /** Null if the row may have changed since it was read. */
  public @Nullable Sample sample(Read read) {
    if (!rows.isUnchangedSince(read.patient.key(), read.commits)) {
      return null;
    }
    List<Grant> grants = new ArrayList<>(read.grants.size());
    for (GrantRow row : read.grants) {
      App app = epochs.apps().get(row.getApp());
      int epoch = epochs.of(row);
      int ofApp = epochs.apps().wholeRevokes(app);
      int own = epoch - ofApp - epochs.head().getEpochFloor();
      grants.add(new Grant(row, app.name, app.base, epoch, own, ofApp));
    }
    return new Sample(
        read.patient.name(), grants, epochs.head().getPosition(), epochs.head().getEvent());
  }
}
