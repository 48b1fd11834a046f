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

  /** What a write to it needs, outside a direct effect or an exempt scope. */
  enum Need {
    PERMIT,
    /** That the thread's tickets, if it has any, pass their check. */
    CHECK,
    NOTHING
  }

  private final Destination destination;
  private final String writer = Callers.writer();
  private final boolean standard;
  private volatile Need need;
  private volatile int declarationsTried = -1;
  private volatile boolean refused;

  /** Call it on the thread that writes. */
  public Output(Destination destination) {
    this(destination, false);
  }

  private Output(Destination destination, boolean standard) {
    this.destination = destination;
    this.standard = standard;
    need = standard ? Need.CHECK : isBuiltIn() ? Need.NOTHING : Need.PERMIT;
  }

  private boolean isBuiltIn() {
    return Callers.isOwn(writer)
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
    return new Output(new Destination.File(Path.of("/dev/stdout")), true);
  }

  /** Whether it is standard output or standard error. */
  public boolean isStandard() {
    return standard;
  }

  public Destination destination() {
    return destination;
  }

  /** Whether it is exempt or declared, and so needs no permit. */
  public boolean isFree() {
    return need() != Need.PERMIT;
  }

  Need need() {
    int version = Declarations.version();
    // Everyone shares a standard stream, so its first writer's declaration must not count.
    if (need != Need.NOTHING && !standard && declarationsTried != version) {
      if (Declarations.INTEGRATIONS.cover(destination.key(), writer)) {
        need = Need.NOTHING;
      } else if (Declarations.COMPONENTS.cover(destination.key(), writer)) {
        need = Need.CHECK;
      }
      declarationsTried = version;
    }
    return need;
  }

  /** Whether a logging library writes it. */
  public boolean isLog() {
    return Callers.isLogger(writer);
  }

  /** Whether it is a connection to another service. A database's rows have tickets of their own. */
  boolean leadsToService() {
    return destination instanceof Destination.Address && !isLog() && !Callers.isDriver(writer);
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
