package io.fenceline.guard.internal.gate;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** No hook sees a store into a mapped file, so only a declared one may be mapped for writing. */
public final class Mappings {
  private static final Pattern WRITABLE_AND_SHARED =
      Pattern.compile("^\\S+ .w.s [^/\\n]*(/.*)$", Pattern.MULTILINE);

  /** Memory that is in no directory, such as the guard's slot, and the JVM's own counters. */
  private static final Pattern NO_OUTPUT =
      Pattern.compile(".* \\(deleted\\)|.*/hsperfdata_[^/]*/[0-9]+");

  private Mappings() {}

  /** For an output that is about to be mapped for writing. */
  public static void requireDeclared(Output output) {
    if (!output.isFree() && !output.isAnotherCopys()) {
      WriteGate.refuseUse(output.destination(), new UnsupportedOperationException(advice(output)));
    }
  }

  /**
   * Looks at the mappings from before the gate. It cannot tell whose each is, so it leaves a JVM
   * alone in which only native code has mapped files.
   *
   * @throws IllegalStateException if one is not declared, unless the gate is only to observe
   */
  public static void checkEarlier(boolean observing) throws IOException {
    if (WriteGate.isEnforcing() || !anyMadeByJava()) {
      return;
    }
    String maps = new String(Files.readAllBytes(Path.of("/proc/self/maps")), UTF_8);
    for (Matcher line = WRITABLE_AND_SHARED.matcher(maps); line.find(); ) {
      Path path = Path.of(line.group(1));
      Output output = new Output(new Destination.File(path));
      if (!NO_OUTPUT.matcher(line.group(1)).matches()
          && Files.isRegularFile(path)
          && !output.isFree()
          && !output.isAnotherCopys()) {
        var why = new IllegalStateException(advice(output) + " before the guard is opened");
        if (!observing) {
          throw why;
        }
        Refusals.recordWithTickets(output.destination(), why, false);
      }
    }
  }

  private static boolean anyMadeByJava() {
    return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
        .anyMatch(pool -> pool.getName().startsWith("mapped") && pool.getCount() > 0);
  }

  private static String advice(Output output) {
    return ("no revoke can stop writes through a mapped file. Write patient data with a FileChannel."
            + " If this file never gets any, call Gate.declare(\"%s\")")
        .formatted(output.destination().declaration());
  }
}
