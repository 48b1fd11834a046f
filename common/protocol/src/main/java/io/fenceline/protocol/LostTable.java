package io.fenceline.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.base.TicketTags;
import io.fenceline.protocol.pb.NodeState;
import io.fenceline.protocol.pb.TablePart;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * A host's table from a log that has since been recovered, as a file. It may show revokes and holds
 * that the recovered state lacks. It names no patient, and has no key.
 *
 * <p>The file is gzip, for its checksum, around a line of text, a {@code NodeState} that says whose
 * table it was, and {@code TablePart}s, each message after its length.
 */
public final class LostTable {
  private static final byte[] HEADING = "fenceline lost-table 1\n".getBytes(UTF_8);
  private static final int PART_CELLS = 1 << 16;

  private final NodeState origin;
  private final int apps;
  private final int[] cells;

  private LostTable(NodeState origin, int apps, int[] cells) {
    this.origin = origin;
    this.apps = apps;
    this.cells = cells;
  }

  /** Writes a table, whose cells are numbered as in a feed. */
  public static void write(
      Path file, TicketTags of, long position, int grants, int apps, IntUnaryOperator values)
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
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(bytes)) {
      out.write(HEADING);
      origin.build().writeDelimitedTo(out);
      TablePart.newBuilder().setGrantCount(grants).setAppCount(apps).build().writeDelimitedTo(out);
      for (long first = -apps; first < grants; first += PART_CELLS) {
        CellPacker packer = new CellPacker();
        for (int cell = (int) first, end = (int) Math.min(grants, first + PART_CELLS);
            cell < end;
            cell++) {
          packer.add(cell, values.applyAsInt(cell));
        }
        TablePart.newBuilder().setPacked(packer.pack()).build().writeDelimitedTo(out);
      }
    }
    DurableFiles.replace(file, bytes.toByteArray());
  }

  /** Reads and checks all of a file. */
  public static LostTable read(Path file) throws IOException {
    try (InputStream raw = Files.newInputStream(file)) {
      try {
        return read(new BufferedInputStream(new GZIPInputStream(raw)));
      } catch (IOException | IllegalArgumentException e) {
        throw new IOException(file + " is damaged, or is no table that an agent has saved", e);
      }
    }
  }

  private static LostTable read(InputStream in) throws IOException {
    require(Arrays.equals(in.readNBytes(HEADING.length), HEADING));
    NodeState origin = NodeState.parseDelimitedFrom(in);
    TablePart size = TablePart.parseDelimitedFrom(in);
    require(origin != null && size != null);
    int apps = size.getAppCount();
    require((apps | size.getGrantCount() | (apps + size.getGrantCount())) >= 0);
    int[] cells = new int[apps + size.getGrantCount()];
    int[] batch = new int[PART_CELLS];
    for (TablePart part; (part = TablePart.parseDelimitedFrom(in)) != null; ) {
      for (RunReader run : RunReader.of(part.getPacked())) {
        require(run.isWithin(-apps, size.getGrantCount()));
        for (int i = run.read(batch) - 1; i >= 0; i--) {
          cells[apps + batch[i]] = run.epoch();
        }
      }
    }
    return new LostTable(origin, apps, cells);
  }

  private static void require(boolean sound) throws IOException {
    if (!sound) {
      throw new IOException("it is not of format 1");
    }
  }

  /** Whether its history goes through that state. Only then do its numbers mean the same grants. */
  public boolean follows(long cluster, long position) {
    return (origin.getCluster() == cluster && origin.getPosition() >= position)
        || origin.getTicketKey().getEarlierList().stream()
            .anyMatch(
                earlier -> earlier.getCluster() == cluster && earlier.getPosition() >= position);
  }

  /** Whether the other is of the same log, and goes no further. */
  public boolean includes(LostTable other) {
    return cluster() == other.cluster() && origin.getPosition() >= other.origin.getPosition();
  }

  public long cluster() {
    return origin.getCluster();
  }

  /** A grant's cell, which is 0 if the table had not heard of it. */
  public int ofGrant(int grant) {
    return grant < cells.length - apps ? cells[apps + grant] : 0;
  }

  /** The same for an app. */
  public int ofApp(int app) {
    return app < apps ? cells[apps - 1 - app] : 0;
  }
}
