package io.fenceline.guard.intercept;

import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Methods that call a hook. The names are the same in JDK 17 to 25, and installing fails if one is
 * missing.
 *
 * @param owners class names as in class files; none for the classes of tasks, met as they come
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
    /** Nothing, and the hook is called last, as a void method returns normally. */
    AFTERWARDS,
    /** The number of the receiver's field {@code fd}. */
    DESCRIPTOR,
    /** The first argument that is a task, a channel or a request. The hook's result replaces it. */
    ARGUMENT,
    /**
     * Nothing. If the hook gives a result, it has done the method's work, which then returns it.
     */
    INSTEAD,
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
      List.of("java/io/BufferedWriter", "java/io/BufferedOutputStream", "sun/nio/cs/StreamEncoder");

  static final String COMPRESSOR = "java/util/zip/DeflaterOutputStream";
  static final String HTTP = "jdk/internal/net/http/";

  private static final String FUTURE = "java/util/concurrent/CompletableFuture";
  private static final String CHANNEL = "sun/nio/ch/FileChannelImpl";
  private static final String STATEMENT = "org/postgresql/jdbc/PgStatement";
  private static final String SOCKET = "sun/nio/ch/NioSocketImpl";
  private static final String CONCURRENT = "java/util/concurrent/";

  static final List<Point> ALL =
      List.of(
          new Point(BUFFERS, List.of("write", "append"), Operand.NONE, BareFiles::buffering, null),
          new Point(BUFFERS, List.of("flush", "close"), Operand.NONE, BareFiles::flushing, null),
          new Point(
              List.of(COMPRESSOR), List.of("write"), Operand.NONE, BareFiles::compressing, null),
          new Point(List.of(COMPRESSOR), List.of("close"), Operand.NONE, BareFiles::flushing, null),
          new Point(
              List.of("java/io/FileOutputStream", "java/io/RandomAccessFile"),
              List.of("write"),
              Operand.NONE,
              BareFiles::writingStream,
              null),
          new Point(
              List.of(CHANNEL),
              List.of("write", "transferFrom"),
              Operand.NONE,
              BareFiles::writingChannel,
              null),
          new Point(
              List.of("java/io/ObjectOutputStream"),
              List.of(
                  "write",
                  "writeBoolean",
                  "writeByte",
                  "writeShort",
                  "writeChar",
                  "writeInt",
                  "writeLong",
                  "writeFloat",
                  "writeDouble",
                  "writeBytes",
                  "writeChars",
                  "writeUTF"),
              Operand.AFTERWARDS,
              BareFiles::wrotePrimitive,
              null),
          new Point(
              List.of(
                  "sun/nio/ch/AsynchronousSocketChannelImpl",
                  "sun/nio/ch/AsynchronousFileChannelImpl"),
              List.of("write"),
              Operand.NONE,
              AsynchronousChannels::writing,
              null),
          replacing(CHANNEL, BareFiles::transferring, "transferTo"),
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
              List.of(HTTP + "HttpClientImpl"),
              List.of("send"),
              Operand.NONE,
              BareRequests::waiting,
              BareRequests::answered),
          replacing(HTTP + "HttpClientImpl", BareRequests::sending, "sendAsync"),
          new Point(
              List.of(HTTP + "Http1Exchange"),
              List.of("sendHeadersAsync"),
              Operand.NONE,
              BareRequests::exchanging,
              null),
          new Point(
              List.of("java/lang/ProcessImpl"),
              List.of("start"),
              Operand.COMMAND,
              BareProcesses::starting,
              BareProcesses::started),
          tasks("java/lang/Thread", "<init>"),
          tasks("java/lang/VirtualThread", "<init>"),
          tasks(CONCURRENT + "FutureTask", "<init>"),
          tasks(
              FUTURE,
              "asyncRunStage",
              "asyncSupplyStage",
              "completeAsync",
              "uniApplyStage",
              "uniAcceptStage",
              "uniRunStage",
              "uniComposeStage",
              "biApplyStage",
              "biAcceptStage",
              "biRunStage",
              "orApplyStage",
              "orAcceptStage",
              "orRunStage"),
          replacing(FUTURE, BareTasks::handling, "uniHandleStage", "uniWhenCompleteStage"),
          replacing(
              "java/util/stream/ReferencePipeline",
              BareTasks::streaming,
              "forEach",
              "forEachOrdered"),
          replacing(
              "java/util/stream/IntPipeline", BareTasks::streaming, "forEach", "forEachOrdered"),
          tasks(
              CONCURRENT + "ForkJoinPool",
              "execute",
              "submit",
              "schedule",
              "scheduleAtFixedRate",
              "scheduleWithFixedDelay"),
          tasks(CONCURRENT + "ThreadPerTaskExecutor", "execute"),
          replacing(CONCURRENT + "ThreadPoolExecutor", BareTasks::queueing, "execute"),
          replacing("java/util/Timer", BareTasks::scheduling, "sched"),
          new Point(
              List.of("java/lang/Thread"),
              List.of("start"),
              Operand.NONE,
              BareTasks::starting,
              null),
          new Point(List.of(), List.of("run"), Operand.INSTEAD, NamedTasks::running, null),
          instead("org/postgresql/jdbc/PgConnection", BareCommits::committing, "commit"),
          instead(STATEMENT, BareCommits::sendingBatch, "executeBatch"),
          instead(STATEMENT, BareCommits::sendingLargeBatch, "executeLargeBatch"),
          new Point(
              List.of(STATEMENT, "org/postgresql/jdbc/PgPreparedStatement"),
              List.of("addBatch"),
              Operand.NONE,
              BareCommits::filling,
              null),
          new Point(
              List.of(STATEMENT), List.of("clearBatch"), Operand.NONE, BareCommits::clearing, null),
          new Point(
              List.of(STATEMENT),
              List.of("executeInternal", "internalExecuteBatch"),
              Operand.NONE,
              BareStatements::executing,
              BareStatements::executed));

  private static Point tasks(String owner, String... methods) {
    return replacing(owner, BareTasks::handingOff, methods);
  }

  private static Point instead(String owner, Hook hook, String method) {
    return new Point(List.of(owner), List.of(method), Operand.INSTEAD, hook, null);
  }

  private static Point replacing(String owner, Hook hook, String... methods) {
    return new Point(List.of(owner), List.of(methods), Operand.ARGUMENT, hook, null);
  }
}
