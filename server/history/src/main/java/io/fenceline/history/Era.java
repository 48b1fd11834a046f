package io.fenceline.history;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Locale;

/**
 * A stretch of the event stream. Every replica cuts the same eras with the same records, and only
 * the last era is ever written to.
 *
 * @param format 1 until it has an event of a later release, so that old segments stay the same
 * @param firstVersion the registry's version when the era began
 * @param root the Merkle root when the era closed; empty until then
 * @param archivedDigest the digest of its records, once only the archive has them; empty until then
 */
record Era(
    int number,
    int format,
    ClusterIdentity founding,
    long firstLeaf,
    long firstVersion,
    PositionSpan revokes,
    ByteString root,
    ByteString archivedDigest) {
  static Era unpack(int format, Unpacker in) {
    return new Era(
        in.integer(),
        format,
        ClusterIdentity.unpack(in),
        in.number(),
        in.number(),
        PositionSpan.unpack(in),
        in.bytes(),
        in.bytes());
  }

  void pack(Packer out) {
    founding.pack(out.number(number));
    revokes.pack(out.number(firstLeaf).number(firstVersion)).bytes(root).bytes(archivedDigest);
  }

  Era with(PositionSpan span) {
    return new Era(number, format, founding, firstLeaf, firstVersion, span, root, archivedDigest);
  }

  Era inFormat(int later) {
    return new Era(number, later, founding, firstLeaf, firstVersion, revokes, root, archivedDigest);
  }

  Era closedAt(byte[] closingRoot) {
    return new Era(
        number,
        format,
        founding,
        firstLeaf,
        firstVersion,
        revokes,
        ByteString.copyFrom(closingRoot),
        archivedDigest);
  }

  Era archivedAs(ByteString digest) {
    return new Era(number, format, founding, firstLeaf, firstVersion, revokes, root, digest);
  }

  boolean archived() {
    return !archivedDigest.isEmpty();
  }

  Key headerKey() {
    return Key.of(number, Key.Kind.HEADER, 0);
  }

  /** The record that tells this closed era's segment from any other. */
  byte[] header() {
    Packer out = new Packer().number(format);
    archivedAs(ByteString.EMPTY).pack(out);
    return out.finish();
  }

  /** The root keeps apart the segments of clusters that share a directory or a backup. */
  String segmentName() {
    return String.format(Locale.ROOT, "era-%06d%s", number, segmentSuffix());
  }

  /** Releases up to 0.3.0 wrote the number in the digits of the process's locale. */
  Path fileIn(Path directory) {
    Path usual = directory.resolve(segmentName());
    if (!Files.notExists(usual)) {
      return usual;
    }
    try (DirectoryStream<Path> all =
        Files.newDirectoryStream(directory, "era-*" + segmentSuffix())) {
      for (Path file : all) {
        String digits =
            file.getFileName().toString().replace("era-", "").replace(segmentSuffix(), "");
        if (digits.matches("\\p{Nd}{6}") && Integer.parseInt(digits) == number) {
          return file;
        }
      }
    } catch (IOException _) {
      // Whoever uses the usual name learns what is wrong with the directory.
    }
    return usual;
  }

  private String segmentSuffix() {
    return "-" + HexFormat.of().formatHex(root.toByteArray(), 0, 12) + ".seg";
  }
}
