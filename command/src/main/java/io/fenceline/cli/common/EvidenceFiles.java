package io.fenceline.cli.common;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.fenceline.receipt.BundleFile;
import io.fenceline.receipt.ReceiptJson;
import io.fenceline.receipt.VerificationException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;

/** Reads exported files. A bundle that came in parts is a zip file of those, in their order. */
public final class EvidenceFiles {
  private static final byte[] ZIP = "PK\3\4".getBytes(US_ASCII);

  /** How the parts' names begin, if a whole case was asked for. */
  public static final String PART_OF_CASE = "part-";

  /** The same if a range of time was. */
  public static final String PART_OF_RANGE = "range-";

  /** Takes one receipt or one bundle. */
  public interface Reader {
    void read(byte[] bytes) throws IOException, VerificationException;
  }

  private EvidenceFiles() {}

  /** A file's bytes, or one more than a receipt or a bundle may have. */
  public static byte[] start(Path file) throws IOException {
    try (InputStream bytes = Files.newInputStream(file)) {
      return bytes.readNBytes(ReceiptJson.MAX_BYTES + 1);
    }
  }

  public static boolean isBundle(byte[] start) {
    return BundleFile.isBundle(start) || isInParts(start);
  }

  /** Hands over what a file with this {@link #start} holds, one part at a time. */
  public static void forEachPart(Path file, byte[] start, Reader reader)
      throws IOException, VerificationException {
    if (!isInParts(start)) {
      reader.read(start);
      return;
    }
    try (ZipFile zip = new ZipFile(file.toFile())) {
      List<? extends ZipEntry> parts = zip.stream().toList();
      if (parts.isEmpty()) {
        throw new ZipException("it has no part");
      }
      for (ZipEntry part : parts) {
        try (InputStream bytes = zip.getInputStream(part)) {
          reader.read(bytes.readNBytes(BundleFile.MAX_BYTES + 1));
        }
      }
    } catch (ZipException | EOFException e) {
      throw new VerificationException("its zip file is damaged or cut short: " + e.getMessage(), e);
    }
  }

  /**
   * Whether the file goes by a name that stands for all of a case. No part's proof says how many
   * there were, so only this tells a case that has lost an end from a range that was asked for.
   */
  public static boolean standsForWholeCase(Path file, byte[] start) throws IOException {
    if (!isInParts(start)) {
      return file.getFileName().toString().matches(PART_OF_CASE + "[0-9]{5}[.]bundle");
    }
    try (ZipFile zip = new ZipFile(file.toFile())) {
      return !zip.stream().allMatch(part -> part.getName().startsWith(PART_OF_RANGE));
    }
  }

  public static boolean isInParts(byte[] start) {
    return start.length >= ZIP.length && Arrays.equals(start, 0, ZIP.length, ZIP, 0, ZIP.length);
  }
}
