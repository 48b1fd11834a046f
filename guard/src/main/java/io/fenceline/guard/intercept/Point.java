package io.fenceline.guard.intercept;

import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Methods that call a hook. The names are the same in JDK 17 to 25, and installing fails if one is
 * missing.
 *
 * @param owners class names as in class files
 * @param methods all overloads are meant
 * @param enter gets the receiver, or null if there is none yet, and the operand
 * @param exit runs however the method ends, unless {@code enter} threw. It gets the object
 *     returned, or null, and must not throw.
 */
record Point(
    List<String> owners,
    List<String> methods,
    Operand operand,
    @Nullable Hook enter,
    @Nullable Hook exit) {

  /** What the entry hook is given besides the receiver. */
  enum Operand {
    NONE,
    /** The number of the receiver's field {@code fd}. */
    DESCRIPTOR,
    /** The first argument that is a task. The hook's result replaces it. */
    TASK,
    /** The first argument, which the result replaces. The third comes in the receiver's place. */
    COMMAND
  }

  /** Its exception reaches the instrumented method's caller as it is. */
  interface Hook {
    @Nullable Object call(@Nullable Object subject, @Nullable Object operand) throws Exception;

    /** In a type that the JDK's own classes can see. */
    default BiFunction<@Nullable Object, @Nullable Object, @Nullable Object> asFunction() {
      return (subject, operand) -> {
        try {
          return call(subject, operand);
        } catch (Exception e) {
          throw Hook.<RuntimeException>unchecked(e);
        }
      };
    }

    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
    private static <X extends Exception> X unchecked(Exception e) throws X {
      throw (X) e;
    }
  }

  static final List<String> BUFFERS =
      List.of(
          "java/io/BufferedWriter", "java/io/BufferedOutputStream", "java/io/OutputStreamWriter");

  private static final String CHANNEL = "sun/nio/ch/FileChannelImpl";
  private static final String SOCKET = "sun/nio/ch/NioSocketImpl";
  private static final String CONCURRENT = "java/util/concurrent/";

  static final List<Point> ALL =
      List.of(
          new Point(BUFFERS, List.of("write", "append"), Operand.NONE, BareFiles::buffering, null),
          new Point(BUFFERS, List.of("flush", "close"), Operand.NONE, BareFiles::flushing, null),
          new Point(
              List.of("java/io/FileOutputStream", "java/io/RandomAccessFile"),
              List.of("write"),
              Operand.NONE,
              BareFiles::writingStream,
              null),
          new Point(
              List.of(CHANNEL),
              List.of("write", "transferTo", "transferFrom"),
              Operand.NONE,
              BareFiles::writingChannel,
              null),
          new Point(
              List.of(CHANNEL), List.of("beginBlocking"), Operand.NONE, BareFiles::blocking, null),
          new Point(
              List.of(CHANNEL), List.of("endBlocking"), Operand.NONE, null, BareFiles::unblocked),
          new Point(
              List.of(SOCKET, "sun/nio/ch/SocketChannelImpl"),
              List.of("write", "blockingWriteFully"),
              Operand.DESCRIPTOR,
              BareSockets::writing,
              BareSockets::returned),
          new Point(
              List.of(SOCKET),
              List.of("implRead"),
              Operand.DESCRIPTOR,
              BareSockets::reading,
              BareSockets::returned),
          new Point(
              List.of("java/lang/ProcessImpl"),
              List.of("start"),
              Operand.COMMAND,
              BareProcesses::starting,
              BareProcesses::started),
          tasks("java/lang/Thread", "<init>"),
          tasks("java/lang/VirtualThread", "<init>"),
          tasks(CONCURRENT + "FutureTask", "<init>"),
          tasks(CONCURRENT + "CompletableFuture", "asyncRunStage", "asyncSupplyStage"),
          tasks(CONCURRENT + "ForkJoinPool", "execute", "submit"),
          tasks(CONCURRENT + "ThreadPerTaskExecutor", "execute"),
          new Point(
              List.of(CONCURRENT + "ThreadPoolExecutor"),
              List.of("execute"),
              Operand.TASK,
              BareTasks::queueing,
              null),
          new Point(
              List.of("org/postgresql/jdbc/PgStatement"),
              List.of("executeInternal", "internalExecuteBatch"),
              Operand.NONE,
              BareStatements::executing,
              BareStatements::executed));

  private static Point tasks(String owner, String... methods) {
    return new Point(List.of(owner), List.of(methods), Operand.TASK, BareTasks::handingOff, null);
  }
}
