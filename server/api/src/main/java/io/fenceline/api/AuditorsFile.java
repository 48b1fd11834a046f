package io.fenceline.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.protocol.DurableFiles;
import io.fenceline.receipt.KeyFile;
import io.fenceline.receipt.VerifierKey;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.function.UnaryOperator;

/**
 * The {@code receipt.pub} of a cluster's directory. It is the record of every signing key that was
 * made there: a key is listed before any node has it, and stays until it is withdrawn.
 */
record AuditorsFile(Path file) {
  /** Releases 0.4.0 and 0.5.0 recorded the keys here, with no node and no quorum. */
  private static final String OLD_RECORD = "signing-keys";

  private static final String LOCK = "receipt.lock";

  /** The file, with the keys of an earlier release's record. */
  KeyFile read() throws IOException {
    KeyFile keys = KeyFile.read(file);
    Path record = file.resolveSibling(OLD_RECORD);
    if (Files.exists(record)) {
      for (String key : Files.readAllLines(record)) {
        keys = key.isBlank() ? keys : keys.listing(VerifierKey.parse(key));
      }
    }
    return keys;
  }

  /** Locks, or one command could undo another's withdrawal. */
  KeyFile change(UnaryOperator<KeyFile> change) throws IOException {
    Path lockFile = file.resolveSibling(LOCK);
    try (var lock =
            FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        var _ = lock.lock()) {
      KeyFile keys = change.apply(read());
      Path real = file.toRealPath();
      String permissions = PosixFilePermissions.toString(Files.getPosixFilePermissions(real));
      DurableFiles.write(real, keys.toString().getBytes(UTF_8), permissions);
      return keys;
    }
  }
}
