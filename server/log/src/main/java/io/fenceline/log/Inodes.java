package io.fenceline.log;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * How many more files a file system can take, which the JDK does not tell.
 *
 * @param all 0 if it has no such limit, or did not say
 */
record Inodes(long free, long all) {
  /**
   * The places of {@code f_files} and {@code f_favail} among the struct's words, in 64-bit Linux.
   */
  private static final int ALL = 5;

  private static final int FREE = 7;
  private static final int WORDS = 32;

  @SuppressWarnings("restricted")
  private static final MethodHandle STATVFS =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("statvfs"),
              FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));

  static Inodes of(Path directory) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment words = arena.allocate(JAVA_LONG, WORDS);
      int result = (int) STATVFS.invokeExact(arena.allocateFrom(directory.toString()), words);
      return result == 0
          ? new Inodes(words.getAtIndex(JAVA_LONG, FREE), words.getAtIndex(JAVA_LONG, ALL))
          : new Inodes(0, 0);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  /** A node needs a few thousand, so a large file system is not short before that. */
  boolean areScarce() {
    return free >= 0 && free < Math.min(all / 10, 100_000);
  }
}
