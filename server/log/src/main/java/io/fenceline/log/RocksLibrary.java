package io.fenceline.log;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.NativeLibraryLoader;

/** RocksDB's native library. */
public final class RocksLibrary {
  private RocksLibrary() {}

  /**
   * Unpacks it where TLS's is, since a data volume may forbid running programs. It is deleted at
   * once, or each killed node would leave a copy. Any thread may call, and more than once.
   */
  public static void load() throws IOException {
    Path temporary = Files.createTempDirectory("fenceline-rocksdb");
    try {
      NativeLibraryLoader.getInstance().loadLibrary(temporary.toString());
    } finally {
      MoreFiles.deleteRecursively(temporary, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
