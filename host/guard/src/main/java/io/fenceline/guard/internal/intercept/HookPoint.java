package io.fenceline.guard.internal.intercept;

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
record HookPoint(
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

  static final String ZIP = "jdk/nio/zipfs/ZipFileSystem";
  private static final String CIPHER = "javax/crypto/CipherOutputStream";
  private static final String FUTURE = "java/util/concurrent/CompletableFuture";
  private static final String CHANNEL = "sun/nio/ch/FileChannelImpl";
  private static final String STATEMENT = "org/postgresql/jdbc/PgStatement";
  private static final String SOCKET = "sun/nio/ch/NioSocketImpl";
  private static final String CONCURRENT = "java/util/concurrent/";

  static final List<HookPoint> ALL =
      List.of(
          new HookPoint(
              BUFFERS, List.of("write", "append"), Operand.NONE, FileHooks::buffering, null),
          new HookPoint(
              BUFFERS, List.of("flush", "close"), Operand.NONE, FileHooks::flushing, null),
          new HookPoint(
              List.of(COMPRESSOR), List.of("write"), Operand.NONE, FileHooks::compressing, null),
          new HookPoint(
              List.of(COMPRESSOR), List.of("close"), Operand.NONE, FileHooks::flushing, null),
          new HookPoint(
              List.of("java/io/FileOutputStream", "java/io/RandomAccessFile"),
              List.of("write"),
              Operand.NONE,
              FileHooks::writingStream,
              null),
          new HookPoint(
              List.of(CHANNEL),
              List.of("write", "transferFrom"),
              Operand.NONE,
              FileHooks::writingChannel,
              null),
          new HookPoint(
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
              FileHooks::wrotePrimitive,
              null),
          new HookPoint(
              List.of(
                  "sun/nio/ch/AsynchronousSocketChannelImpl",
                  "sun/nio/ch/AsynchronousFileChannelImpl"),
              List.of("write"),
              Operand.NONE,
              AsynchronousChannels::writing,
              null),
          observing(
              CONCURRENT + "SubmissionPublisher", AsynchronousChannels::publishing, "doOffer"),
          observing(ZIP, DeferredOutput::writing, "checkWritable"),
          observing(ZIP + "$EntryOutputStream", DeferredOutput::writingZipEntry, "write"),
          observing(ZIP + "$DeflatingEntryOutputStream", DeferredOutput::writingZipEntry, "write"),
          observing("sun/net/www/http/PosterOutputStream", DeferredOutput::writing, "write"),
          new HookPoint(
              List.of(CIPHER),
              List.of("write"),
              Operand.NONE,
              DeferredOutput::encrypting,
              DeferredOutput::sent),
          new HookPoint(
              List.of(ZIP, CIPHER),
              List.of("close"),
              Operand.NONE,
              DeferredOutput::sending,
              DeferredOutput::sent),
          new HookPoint(
              List.of("sun/net/www/http/HttpClient"),
              List.of("writeRequests"),
              Operand.ARGUMENT,
              DeferredOutput::posting,
              DeferredOutput::sent),
          replacing(CHANNEL, FileHooks::transferring, "transferTo"),
          new HookPoint(
              List.of(CHANNEL), List.of("beginBlocking"), Operand.NONE, FileHooks::blocking, null),
          new HookPoint(
              List.of(CHANNEL), List.of("endBlocking"), Operand.NONE, null, FileHooks::unblocked),
          new HookPoint(
              List.of(SOCKET, "sun/nio/ch/SocketChannelImpl"),
              List.of("write", "blockingWriteFully"),
              Operand.DESCRIPTOR,
              SocketHooks::writing,
              SocketHooks::returned),
          new HookPoint(
              List.of(SOCKET),
              List.of("implRead"),
              Operand.DESCRIPTOR,
              SocketHooks::reading,
              SocketHooks::returned),
          new HookPoint(
              List.of(HTTP + "HttpClientImpl"),
              List.of("send"),
              Operand.NONE,
              HttpClientHooks::waiting,
              HttpClientHooks::answered),
          replacing(HTTP + "HttpClientImpl", HttpClientHooks::sending, "sendAsync"),
          new HookPoint(
              List.of(HTTP + "Http1Exchange"),
              List.of("sendHeadersAsync"),
              Operand.NONE,
              HttpClientHooks::exchanging,
              null),
          new HookPoint(
              List.of("java/lang/ProcessImpl"),
              List.of("start"),
              Operand.COMMAND,
              ProcessHooks::starting,
              ProcessHooks::started),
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
          replacing(
              FUTURE,
              TaskHooks::handling,
              "uniHandleStage",
              "uniWhenCompleteStage",
              "uniExceptionallyStage",
              "uniComposeExceptionallyStage"),
          replacing(
              "java/util/stream/ReferencePipeline",
              TaskHooks::streaming,
              "forEach",
              "forEachOrdered"),
          replacing(
              "java/util/stream/IntPipeline", TaskHooks::streaming, "forEach", "forEachOrdered"),
          tasks(
              CONCURRENT + "ForkJoinPool",
              "execute",
              "submit",
              "invoke",
              "externalSubmit",
              "lazySubmit",
              "schedule",
              "scheduleAtFixedRate",
              "scheduleWithFixedDelay"),
          observing(CONCURRENT + "ForkJoinTask", ForkJoinHooks::forking, "fork"),
          tasks(CONCURRENT + "ForkJoinTask", "adapt", "adaptInterruptible"),
          instead(CONCURRENT + "RecursiveAction", ForkJoinHooks::executing, "exec"),
          instead(CONCURRENT + "RecursiveTask", ForkJoinHooks::executing, "exec"),
          instead(CONCURRENT + "CountedCompleter", ForkJoinHooks::executing, "exec"),
          tasks(CONCURRENT + "ThreadPerTaskExecutor", "execute"),
          replacing(CONCURRENT + "ThreadPoolExecutor", TaskHooks::queueing, "execute"),
          replacing("java/util/Timer", TaskHooks::scheduling, "sched"),
          new HookPoint(
              List.of("java/lang/Thread"),
              List.of("start"),
              Operand.NONE,
              TaskHooks::starting,
              null),
          new HookPoint(List.of(), List.of("run"), Operand.INSTEAD, NamedTasks::running, null),
          instead("org/postgresql/jdbc/PgConnection", CommitHooks::committing, "commit"),
          instead(STATEMENT, CommitHooks::sendingBatch, "executeBatch"),
          instead(STATEMENT, CommitHooks::sendingLargeBatch, "executeLargeBatch"),
          new HookPoint(
              List.of(STATEMENT, "org/postgresql/jdbc/PgPreparedStatement"),
              List.of("addBatch"),
              Operand.NONE,
              CommitHooks::filling,
              null),
          new HookPoint(
              List.of(STATEMENT), List.of("clearBatch"), Operand.NONE, CommitHooks::clearing, null),
          new HookPoint(
              List.of(STATEMENT),
              List.of("executeInternal", "internalExecuteBatch"),
              Operand.NONE,
              StatementHooks::executing,
              StatementHooks::executed));

  private static HookPoint tasks(String owner, String... methods) {
    return replacing(owner, TaskHooks::handingOff, methods);
  }

  private static HookPoint observing(String owner, Hook hook, String method) {
    return new HookPoint(List.of(owner), List.of(method), Operand.NONE, hook, null);
  }

  private static HookPoint instead(String owner, Hook hook, String method) {
    return new HookPoint(List.of(owner), List.of(method), Operand.INSTEAD, hook, null);
  }

  private static HookPoint replacing(String owner, Hook hook, String... methods) {
    return new HookPoint(List.of(owner), List.of(methods), Operand.ARGUMENT, hook, null);
  }
}
