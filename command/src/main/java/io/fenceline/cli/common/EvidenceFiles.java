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

  private static boolean isInParts(byte[] start) {
    return start.length >= ZIP.length && Arrays.equals(start, 0, ZIP.length, ZIP, 0, ZIP.length);
  }
}
