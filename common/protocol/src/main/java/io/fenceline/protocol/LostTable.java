package io.fenceline.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.MessageLite;
import io.fenceline.base.CarriedCells;
import io.fenceline.base.CellValues;
import io.fenceline.base.TicketTags;
import io.fenceline.protocol.pb.Feed;
import io.fenceline.protocol.pb.NodeState;
import io.fenceline.protocol.pb.PackedCells;
import io.fenceline.protocol.pb.TablePart;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A host's table from a log that has since been recovered, as a file. It may show revokes and holds
 * that the recovered state lacks. It names no patient, and has no key.
 *
 * <p>The file has a line of text, a {@code NodeState} that says whose table it was, {@code
 * TablePart}s of which the last says so, and any {@code Feed}s that came later. Each message
 * follows its length and its CRC-32C. Format 1 has no feeds, and one gzip stream in place of those
 * checks.
 */
public final class LostTable {
  private static final byte[] HEADING = "fenceline lost-table 2\n".getBytes(UTF_8);
  private static final byte[] HEADING_OF_FORMAT_1 = "fenceline lost-table 1\n".getBytes(UTF_8);
  private static final int PART_CELLS = 1 << 16;

  private final NodeState origin;
  private final int[] batch = new int[PART_CELLS];
  private long position;
  private int grantCount;
  private int appCount;
  private int[] ofGrants = {};
  private int[] ofApps = {};
  private boolean isCutShort;

  /** If this is set, cells are compared with it as they are read, and none is stored. */
  private final @Nullable IntUnaryOperator rival;

  private boolean exceedsRival;

  private LostTable(NodeState origin, @Nullable IntUnaryOperator rival) {
    this.rival = rival;
    this.origin = origin;
    position = origin.getPosition();
  }

  /** A table's cells, which are numbered as in a feed. */
  public interface Cells extends IntUnaryOperator {
    /** The first cell from here on that may be other than 0, or the end if there is none. */
    default int skipZeroes(int from, int end) {
      return from;
    }
  }

  /** A cell's value without an earlier recovery's hold, which is part of the next one's. */
  public static int asEvidence(int cell, int value, int generation) {
    return cell >= 0 && CarriedCells.isOnlyUnconfirmed(value, generation)
        ? CellValues.freed(value)
        : value;
  }

  /** Writes a whole table. */
  public static void write(
      Path file, TicketTags of, long position, int grants, int apps, Cells values)
      throws IOException {
    NodeState.Builder origin =
        NodeState.newBuilder().setCluster(of.cluster()).setPosition(position);
    for (TicketTags.Earlier earlier : of.earlier()) {
      origin
          .getTicketKeyBuilder()
          .addEarlierBuilder()
          .setCluster(earlier.tags().cluster())
          .setPosition(earlier.position());
    }
    Path partial = file.resolveSibling("." + file.getFileName() + ".partial");
    Files.deleteIfExists(partial);
    try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(partial))) {
      out.write(HEADING);
      write(out, origin.build());
      write(out, TablePart.newBuilder().setGrantCount(grants).setAppCount(apps).build());
      for (long first = -apps; first < grants; first += PART_CELLS) {
        CellPacker packer = new CellPacker();
        int end = (int) Math.min(grants, first + PART_CELLS);
        for (int cell = values.skipZeroes((int) first, end);
            cell < end;
            cell = values.skipZeroes(cell + 1, end)) {
          packer.add(cell, values.applyAsInt(cell));
        }
        write(out, TablePart.newBuilder().setPacked(packer.pack()).build());
      }
      write(out, TablePart.newBuilder().setLast(true).build());
    }
    DurableFiles.publish(partial, file);
  }

  /** Adds feeds that go on from the file's end with no gap, syncs it, and returns its length. */
  public static long append(Path file, List<Feed> feeds) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.APPEND)) {
      var out = new BufferedOutputStream(Channels.newOutputStream(channel));
      for (Feed feed : feeds) {
        write(out, feed);
      }
      out.flush();
      channel.force(false);
      return channel.size();
    }
  }

  private static void write(OutputStream out, MessageLite message) throws IOException {
    byte[] bytes = message.toByteArray();
    out.write(ByteBuffer.allocate(8).putInt(bytes.length).putInt(checksum(bytes)).array());
    out.write(bytes);
  }

  private static int checksum(byte[] bytes) {
    var crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }

  /** Reads and checks all of a file. */
  public static LostTable read(Path file) throws IOException {
    return scan(file, null);
  }

  /** Whether a file shows nothing that these cells lack. It needs no room for a table. */
  public static boolean addsNothingTo(IntUnaryOperator values, Path file) throws IOException {
    return !scan(file, values).exceedsRival;
  }

  private static LostTable scan(Path file, @Nullable IntUnaryOperator rival) throws IOException {
    try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      try {
        in.mark(HEADING.length);
        if (Arrays.equals(in.readNBytes(HEADING.length), HEADING)) {
          return readFormat2(in, rival);
        }
        in.reset();
        return readFormat1(new BufferedInputStream(new GZIPInputStream(in)), rival);
      } catch (IOException | IllegalArgumentException e) {
        throw new IOException(file + " is damaged, or is no table that an agent has saved", e);
      }
    }
  }

  private static LostTable readFormat2(DataInputStream in, @Nullable IntUnaryOperator rival)
      throws IOException {
    var table = new LostTable(NodeState.parseFrom(next(in)), rival);
    for (var part = TablePart.parseFrom(next(in));
        !part.getLast();
        part = TablePart.parseFrom(next(in))) {
      table.add(part);
    }
    try {
      while (in.available() > 0) {
        table.add(Feed.parseFrom(next(in)));
      }
    } catch (IOException asAfterACrash) {
      table.isCutShort = true;
    }
    return table;
  }

  private static byte[] next(DataInputStream in) throws IOException {
    int length = in.readInt();
    int check = in.readInt();
    require(length >= 0);
    byte[] bytes = in.readNBytes(length);
    require(bytes.length == length && checksum(bytes) == check);
    return bytes;
  }

  private static LostTable readFormat1(InputStream in, @Nullable IntUnaryOperator rival)
      throws IOException {
    require(Arrays.equals(in.readNBytes(HEADING_OF_FORMAT_1.length), HEADING_OF_FORMAT_1));
    NodeState origin = NodeState.parseDelimitedFrom(in);
    require(origin != null);
    var table = new LostTable(origin, rival);
    for (TablePart part; (part = TablePart.parseDelimitedFrom(in)) != null; ) {
      table.add(part);
    }
    return table;
  }

  private void add(TablePart part) throws IOException {
    add(part.getGrantCount(), part.getAppCount(), part.getPacked());
  }

  private void add(Feed feed) throws IOException {
    require(feed.getAfter() <= position && feed.getCellsCount() == feed.getEpochsCount());
    add(feed.getGrantCount(), feed.getAppCount(), feed.getPacked());
    for (int i = 0; i < feed.getCellsCount(); i++) {
      raise(feed.getCells(i), feed.getEpochs(i));
    }
    position = Math.max(position, feed.getThrough());
  }

  private void add(int grants, int apps, PackedCells packed) throws IOException {
    grantCount = Math.max(grantCount, grants);
    appCount = Math.max(appCount, apps);
    if (rival == null) {
      ofGrants = grown(ofGrants, grants);
      ofApps = grown(ofApps, apps);
    }
    for (RunReader run : RunReader.of(packed)) {
      require(run.isWithin(-appCount, grantCount));
      for (int count = run.read(batch); count > 0; count = run.read(batch)) {
        for (int i = 0; i < count; i++) {
          raise(batch[i], run.epoch());
        }
      }
    }
  }

  private static int[] grown(int[] cells, int least) {
    return least <= cells.length
        ? cells
        : Arrays.copyOf(cells, Math.max(least, cells.length + cells.length / 16));
  }

  private void raise(int cell, int fed) throws IOException {
    require(-appCount <= cell && cell < grantCount);
    int value = asEvidence(cell, fed, generation());
    if (rival != null) {
      exceedsRival |= !isWithin(value, cell, rival);
      return;
    }
    int[] cells = cell < 0 ? ofApps : ofGrants;
    int index = cell < 0 ? -1 - cell : cell;
    cells[index] = CellValues.later(cells[index], value);
  }

  private static void require(boolean sound) throws IOException {
    if (!sound) {
      throw new IOException("it is not of format 1 or 2");
    }
  }

  /** The last revoke that it surely shows. */
  public long position() {
    return position;
  }

  /** Whether something unreadable follows {@link #position}, as when a host dies during a write. */
  public boolean isCutShort() {
    return isCutShort;
  }

  /** Whether its history goes through that state. Only then do its numbers mean the same grants. */
  public boolean follows(long cluster, long position) {
    return (origin.getCluster() == cluster && this.position >= position)
        || origin.getTicketKey().getEarlierList().stream()
            .anyMatch(
                earlier -> earlier.getCluster() == cluster && earlier.getPosition() >= position);
  }

  /**
   * Whether the other is of the same log, and shows nothing more. Positions alone do not tell,
   * since nodes that all come back on old disks use them again.
   */
  public boolean includes(LostTable other) {
    return cluster() == other.cluster()
        && position >= other.position
        && other.isAllWithin(cell -> cell < 0 ? ofApp(-1 - cell) : ofGrant(cell));
  }

  /** Whether no cell is later here than among these, which are numbered as in a feed. */
  private boolean isAllWithin(IntUnaryOperator values) {
    return IntStream.range(-ofApps.length, ofGrants.length)
        .allMatch(cell -> isWithin(cell < 0 ? ofApps[-1 - cell] : ofGrants[cell], cell, values));
  }

  private static boolean isWithin(int value, int cell, IntUnaryOperator values) {
    int other = values.applyAsInt(cell);
    return CellValues.later(value, other) == other;
  }

  /** How many recoveries its log had been through. */
  public int generation() {
    return origin.getTicketKey().getEarlierCount();
  }

  public long cluster() {
    return origin.getCluster();
  }

  /** A grant's cell, which is 0 if the table had not heard of it. */
  public int ofGrant(int grant) {
    return grant < ofGrants.length ? ofGrants[grant] : 0;
  }

  /** The same for an app. */
  public int ofApp(int app) {
    return app < ofApps.length ? ofApps[app] : 0;
  }
}
