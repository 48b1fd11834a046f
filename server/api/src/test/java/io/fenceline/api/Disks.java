package io.fenceline.api;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Does to a node's files what a bad disk does. */
final class Disks {
  private Disks() {}

  /** The largest table under a directory whose path has this part. */
  static Path largestTable(Path directory, String part) throws IOException {
    try (Stream<Path> all = Files.walk(directory)) {
      return all.filter(file -> file.toString().endsWith(".sst"))
          .filter(file -> directory.relativize(file).toString().contains(part))
          .max(Comparator.comparingLong(file -> file.toFile().length()))
          .orElseThrow();
    }
  }

  /** Changes one bit in place, so far through the file. */
  static void flip(Path file, double share) throws IOException {
    try (RandomAccessFile bytes = new RandomAccessFile(file.toFile(), "rw")) {
      long offset = (long) (bytes.length() * share);
      bytes.seek(offset);
      int before = bytes.read();
      bytes.seek(offset);
      bytes.write(before ^ 1);
    }
  }

  /** The same, and the file keeps its time. */
  static void rot(Path file, double share) throws IOException {
    FileTime before = Files.getLastModifiedTime(file);
    flip(file, share);
    Files.setLastModifiedTime(file, before);
  }

  static void wipe(Path directory) throws IOException {
    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  /** Seals a backup over whatever its files now hold, as release 0.3.0 did. */
  static void reseal(Path backup) throws IOException {
    List<String> sums = new ArrayList<>();
    try (Stream<Path> all = Files.walk(backup)) {
      for (Path file : all.filter(Files::isRegularFile).sorted().toList()) {
        if (!file.endsWith("SHA256SUMS")) {
          sums.add(
              MoreFiles.asByteSource(file).hash(Hashing.sha256()) + "  " + backup.relativize(file));
        }
      }
    }
    Files.write(backup.resolve("SHA256SUMS"), sums);
  }
}
