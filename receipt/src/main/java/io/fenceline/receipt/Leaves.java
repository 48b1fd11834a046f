package io.fenceline.receipt;

import static java.util.Objects.requireNonNullElse;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The bytes of the Merkle log's leaves, as docs/receipt-format.md lays them out. */
public final class Leaves {
  public static final int SALT_BYTES = 16;

  private ByteBuffer out = ByteBuffer.allocate(256);

  private Leaves() {}

  /** The leaf hash of a revoke, a hold or a lift. */
  public static byte[] revoke(Revoke revoke, byte[] salt) {
    Target target = revoke.target();
    Leaves leaf =
        start(revoke)
            .raw(salt)
            .text(revoke.cluster())
            .u64(revoke.id())
            .text(target.patient())
            .text(target.app())
            .text(target.scope())
            .u32(revoke.epoch())
            .u8(revoke.known() ? 1 : 0)
            .text(revoke.requester())
            .moment(revoke.requested())
            .moment(revoke.accepted())
            .u32(revoke.boundMillis())
            .u64(revoke.registryVersion());
    leaf = revoke.ended() == null ? leaf : leaf.u32(revoke.ended());
    HoldStep hold = revoke.hold();
    if (hold != null) {
      leaf.u32(hold.covered()).u64(hold.closes()).text(hold.reason());
    }
    return (revoke.caseReference() == null ? leaf : leaf.text(revoke.caseReference())).leafHash();
  }

  /** The leaf hash of a seal. */
  public static byte[] seal(Seal seal) {
    int version = seal.format();
    Leaves leaf = start(version, 'S').u64(seal.first()).u64(seal.last()).moment(seal.at());
    leaf.exceptions(seal.fenced(), seal.expiredTables());
    if (version >= 2) {
      leaf.u8(seal.flags());
    }
    if (version >= 3) {
      leaf.u32(seal.openWork().size());
      for (Seal.Work work : seal.openWork()) {
        leaf.u32(work.component()).u64(Moment.micros(work.waitEnded())).optional(work.killedBy());
        if (version >= Seal.FIRST_FORMAT_OF_LIFTS) {
          leaf.u8(work.liftedBy() == null ? 0 : 1);
        }
      }
    }
    return leaf.leafHash();
  }

  /** The leaf hash of a roll call. */
  public static byte[] rollCall(RollCall.Statement call) {
    Leaves leaf = start(RollCall.FORMAT, 'C');
    leaf.u64(call.first()).u64(call.last()).moment(call.at());
    return leaf.exceptions(call.silent(), call.silentTables()).leafHash();
  }

  /** The leaf hash of a registry version. */
  public static byte[] registry(long version, Roster roster) {
    Leaves leaf = start(roster.format(), 'V').u64(version).raw(roster.digest());
    return (roster.format() == 1 ? leaf : leaf.raw(roster.declarationsHash())).leafHash();
  }

  /** The leaf hash of a bundle's manifest. */
  public static byte[] manifest(Manifest manifest) {
    Manifest.Selection of = manifest.selection();
    int version = !manifest.gaps().isEmpty() ? 3 : manifest.tallied() ? 2 : 1;
    Leaves leaf =
        start(version, 'M')
            .text(requireNonNullElse(of.caseReference(), ""))
            .optional(of.from())
            .optional(of.until())
            .u64(manifest.through())
            .text(manifest.requester())
            .moment(manifest.at())
            .raw(Encodings.fromBase64(manifest.contents(), Sha256.BYTES, "the contents' hash"));
    return leaf.gaps(manifest.gaps()).leafHash();
  }

  /** The leaf hash of a report of erasure. */
  public static byte[] erasures(ErasureReport report) {
    Leaves leaf =
        start(report.format(), 'E')
            .text(report.cluster())
            .text(requireNonNullElse(report.caseReference(), ""))
            .u64(report.through())
            .u64(Moment.micros(report.at()))
            .u32(report.stores().size());
    for (ErasureReport.Store store : report.stores()) {
      leaf.text(store.name()).text(store.owner()).u32(store.eraseWithinSeconds());
      ErasureReport.Statement said = store.statement();
      leaf.u8(store.retired() ? 1 : 0)
          .optional(store.due())
          .optional(said == null ? null : said.at());
      if (said != null) {
        leaf.u64(said.through()).u64(said.kept()).text(said.exceptions());
      }
    }
    return leaf.gaps(report.gaps()).leafHash();
  }

  private Leaves gaps(List<Manifest.Gap> gaps) {
    gaps.forEach(gap -> u64(Moment.micros(gap.from())).u64(Moment.micros(gap.until())));
    return this;
  }

  static byte[] declarations(List<Declaration> declared) {
    Leaves all = new Leaves();
    declared.forEach(d -> all.text(d.name()).text(d.kind()).text(d.owner()).u32(d.count()));
    return Sha256.start().digest(all.bytes());
  }

  static byte[] bucket(List<Member> members) {
    Leaves bucket = new Leaves();
    for (Member m : members) {
      bucket
          .u32(m.number())
          .text(m.name())
          .text(m.kind())
          .text(m.owner())
          .text(m.host())
          .u32(m.table())
          .text(m.enforcement());
    }
    return Sha256.start().digest(bucket.bytes());
  }

  /** Each kind of leaf has its own version, since one receipt's leaves can span an upgrade. */
  private static Leaves start(int version, char kind) {
    return new Leaves().u8(version).u8(kind);
  }

  /**
   * After a recovery, a leaf of its own kind wraps the one that the revoke would otherwise have.
   */
  private static Leaves start(Revoke revoke) {
    Recovery recovery = revoke.recovery();
    Leaves leaf =
        recovery == null
            ? new Leaves()
            : start(4, 'G')
                .u64(recovery.id())
                .u64(Moment.micros(recovery.from()))
                .u64(Moment.micros(recovery.until()));
    return leaf.u8(revoke.ownFormat()).u8(revoke.action().code());
  }

  private byte[] leafHash() {
    return Merkle.leaf(bytes());
  }

  private byte[] bytes() {
    return Arrays.copyOf(out.array(), out.position());
  }

  private Leaves u8(int value) {
    room(1).put((byte) value);
    return this;
  }

  private Leaves u32(int value) {
    room(4).putInt(value);
    return this;
  }

  private Leaves u64(long value) {
    room(8).putLong(value);
    return this;
  }

  private Leaves raw(byte[] bytes) {
    room(bytes.length).put(bytes);
    return this;
  }

  private Leaves exceptions(List<Seal.Fence> fences, List<Integer> tables) {
    u32(fences.size());
    fences.forEach(f -> u32(f.component()).u64(f.after()).u8(f.cause().code()));
    u32(tables.size());
    tables.forEach(this::u32);
    return this;
  }

  private Leaves moment(Moment moment) {
    return u64(Moment.micros(moment.earliest())).u64(Moment.micros(moment.latest()));
  }

  private Leaves optional(@Nullable Instant time) {
    return time == null ? u8(0) : u8(1).u64(Moment.micros(time));
  }

  private Leaves text(String text) {
    byte[] bytes = Encodings.utf8(text);
    return u32(bytes.length).raw(bytes);
  }

  private ByteBuffer room(int bytes) {
    if (out.remaining() < bytes) {
      out = ByteBuffer.allocate(2 * (out.position() + bytes)).put(out.flip());
    }
    return out;
  }
}
