package io.fenceline.guard.internal.gate;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What the gate knows of one open file or socket, or of one call that names its destination. */
public final class Output {
  /** They keep nothing. Seeding a {@code SecureRandom} writes to one. */
  private static final List<Path> DEVICES =
      Stream.of("/dev/null", "/dev/random", "/dev/urandom").map(Path::of).toList();

  /** Many libraries unpack their native code on first use, under a random name. */
  private static final Pattern NATIVE_LIBRARY = Pattern.compile(".*\\.so(\\.[0-9]+)*");

  private final Destination destination;
  private final String writer = Callers.writer();
  private volatile boolean free;
  private volatile int declarationsTried = -1;
  private volatile boolean refused;

  /** Call it on the thread that writes. */
  public Output(Destination destination) {
    this.destination = destination;
    free =
        Callers.isOwn(writer)
            || (destination instanceof Destination.File file
                ? Callers.isLogger(writer) || isHarmless(file.path())
                : Exemptions.ownsConnectionsOf(writer) || Callers.isKafkaReader(writer));
  }

  private boolean isHarmless(Path path) {
    return DEVICES.contains(path)
        || (NATIVE_LIBRARY.matcher(path.toString()).matches()
            && (writer.contains("Native") || writer.contains("Loader")));
  }

  /** Whether the descriptor or path leads where standard output or standard error does. */
  public static boolean isStandardStream(Path path) {
    return Stream.of("/proc/self/fd/1", "/proc/self/fd/2").anyMatch(own -> isSame(path, own));
  }

  private static boolean isSame(Path path, String other) {
    try {
      return Files.isSameFile(path, Path.of(other));
    } catch (IOException missing) {
      return false;
    }
  }

  /** One that never needs a permit. */
  public static Output standardStream() {
    Output output = new Output(new Destination.Unnamed());
    output.free = true;
    return output;
  }

  public Destination destination() {
    return destination;
  }

  /** Whether it is exempt or declared, and so needs no permit. */
  public boolean isFree() {
    int version = Declarations.version();
    if (!free && declarationsTried != version) {
      if (Declarations.cover(destination.key(), writer)) {
        free = true;
      }
      declarationsTried = version;
    }
    return free;
  }

  /** Whether a logging library writes it. */
  public boolean isLog() {
    return Callers.isLogger(writer);
  }

  boolean isAnotherCopys() {
    return OtherCopies.claim(destination, writer);
  }

  /**
   * Says that the calling thread's write is to be refused.
   *
   * @return false if it passes all the same, as it brings no new data. After a refusal a driver's
   *     upkeep does not, since the refused bytes may wait in its buffer.
   */
  boolean refuse() {
    if (Callers.isFraming() || (!refused && Callers.isDriverUpkeep())) {
      return false;
    }
    refused = WriteGate.isEnforcing();
    return true;
  }
}
