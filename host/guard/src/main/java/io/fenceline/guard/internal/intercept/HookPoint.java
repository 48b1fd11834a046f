package io.fenceline.guard.internal.intercept;

import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Methods that call a hook. The names are the same in JDK 17 to 25, and installing fails if one is
 * missing.
 *
 * @param owners class names as in class files, or their ends from a slash on; none for the classes
 *     of tasks, met as they come
 * @param methods all overloads are meant, unless a descriptor follows the name
 * @param enter gets the receiver, or null if there is none yet, and the operand
 * @param exit runs however the method ends, unless {@code enter} threw. It gets the object
 *     returned, or null.
 */
record HookPoint(
    List<String> owners,
    List<String> methods,
    Operand operand,
    @Nullable BiFunction<?, ?, ?> enter,
    @Nullable BiFunction<?, ?, ?> exit) {

  /** What the entry hook is given besides the receiver. */
  enum Operand {
    NONE,
    /** Nothing, and the hook is called last, as a void method returns normally. */
    AFTERWARDS,
    /**
     * The exception with which the method ends, and the hook is called only then. Such a point must
     * follow the method's others, so it does not see what their hooks throw.
     */
    FAILURE,
    /** Nothing. If the hook gives a stream or a writer, the {@code write} goes there instead. */
    DIVERTED,
    /** The first argument that is a task, a channel or a request. The hook's result replaces it. */
    ARGUMENT,
    /** The first argument, which is an executor or null. The hook's result replaces it. */
    EXECUTOR,
    /**
     * An array of the arguments, in which primitives other than {@code int} and {@code boolean} are
     * null.
     */
    ALL_ARGUMENTS,
    /**
     * Nothing. If the hook gives a result, it has done the method's work, which then returns it.
     */
    INSTEAD,
    /** As {@link #INSTEAD}, with the operand of {@link #ALL_ARGUMENTS}. */
    INSTEAD_WITH_ARGUMENTS,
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

  /** A hook that takes no operand and gives no result. */
  interface Observer {
    void observe(@Nullable Object subject) throws Exception;

    /** Not by way of {@link Hook}, which would add a virtual call to each of the JVM's writes. */
    default BiFunction<@Nullable Object, @Nullable Object, @Nullable Object> asFunction() {
      return (subject, unused) -> {
        try {
          observe(subject);
          return null;
        } catch (Exception e) {
          throw Hook.<RuntimeException>unchecked(e);
        }
      };
    }
  }

  static final String ENCODER = "sun/nio/cs/StreamEncoder";
  static final List<String> CHUNKS =
      List.of("sun/net/www/http/ChunkedOutputStream", "sun/net/httpserver/ChunkedOutputStream");
  static final List<String> PLAIN_BUFFERS =
      List.of("java/io/BufferedWriter", "java/io/BufferedOutputStream");
  static final List<String> BUFFERS =
      Stream.of(PLAIN_BUFFERS, List.of(ENCODER), CHUNKS).flatMap(List::stream).toList();

  static final String COMPRESSOR = "java/util/zip/DeflaterOutputStream";
  static final String HTTP = "jdk/internal/net/http/";

  static final String ZIP = "jdk/nio/zipfs/ZipFileSystem";
  static final List<String> ZIP_ENTRIES =
      List.of(
          ZIP + "$EntryOutputStream",
          ZIP + "$DeflatingEntryOutputStream",
          // An entry's file channel, and the superclass of its byte channel.
          ZIP + "$1",
          "jdk/nio/zipfs/ByteArrayChannel");
  static final String CIPHER = "javax/crypto/CipherOutputStream";
  static final String FUTURE = "java/util/concurrent/CompletableFuture";
  static final String CHANNEL = "sun/nio/ch/FileChannelImpl";
  private static final String STATEMENT = "org/postgresql/jdbc/PgStatement";
  static final String SOCKET = "sun/nio/ch/NioSocketImpl";
  private static final String EXECUTOR = "org/postgresql/core/v3/QueryExecutorImpl";
  private static final String STREAM = "java/util/stream/";
  private static final String CONCURRENT = "java/util/concurrent/";

  static final List<String> PRIMITIVE_WRITES =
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
          "writeUTF");

  private static final HookPoint STAGES =
      at(
          FUTURE,
          "uniApplyStage",
          "uniAcceptStage",
          "uniRunStage",
          "uniComposeStage",
          "biApplyStage",
          "biAcceptStage",
          "biRunStage",
          "orApplyStage",
          "orAcceptStage",
          "orRunStage");

  private static final HookPoint HANDLERS =
      at(
          FUTURE,
          "uniHandleStage",
          "uniWhenCompleteStage",
          "uniExceptionallyStage",
          "uniComposeExceptionallyStage");

  /** These follow an effect's data. */
  private static final List<HookPoint> EFFECTS =
      List.of(
          at(List.of("java/io/FileOutputStream", "java/io/RandomAccessFile"), "write")
              .onEnter(FileHooks::writingStream),
          at("java/io/RandomAccessFile", "writeBytes(Ljava/lang/String;)V", "writeChars")
              .onEnter(FileHooks::writingStream),
          at(CHANNEL, "write", "transferFrom").onEnter(FileHooks::writingChannel),
          at("java/io/ObjectOutputStream", PRIMITIVE_WRITES.toArray(String[]::new))
              .onEnter(Operand.AFTERWARDS, FileHooks::wrotePrimitive),
          at(
                  List.of(
                      "sun/nio/ch/AsynchronousSocketChannelImpl",
                      "sun/nio/ch/AsynchronousFileChannelImpl"),
                  "write")
              .onEnter(AsynchronousChannels::writing),
          at(CONCURRENT + "SubmissionPublisher", "doOffer")
              .onEnter(AsynchronousChannels::publishing),
          at(ZIP_ENTRIES, "write").onEnter(ZipHooks::writing),
          at(ZIP + "$1", "transferFrom").onEnter(ZipHooks::writing),
          at(ZIP, "checkWritable").onEnter(ZipHooks::writing),
          // It writes its entry only now, and would store it empty if that were refused.
          at(ZIP + "$EntryOutputChannel", "close").onEnter(ZipHooks::writing),
          at(ZIP, "close").onEnter(Operand.INSTEAD, ZipHooks::closing),
          at(ZIP, "copyLOCEntry").onEnter(ZipClose::startingEntry),
          at(ZIP + "$Entry", "writeLOC").onEnter(ZipClose::startingEntry),
          at(ZIP, "writeTo").onEnter(Operand.ALL_ARGUMENTS, ZipClose::writingEntry),
          at("sun/net/www/http/PosterOutputStream", "write").onEnter(DeferredOutput::writing),
          at(CIPHER, "write")
              .onEnter(Operand.ALL_ARGUMENTS, DeferredOutput::encrypting)
              .onExit(DeferredOutput::sent),
          at(CIPHER, "close").onEnter(DeferredOutput::sending).onExit(DeferredOutput::sent),
          at("sun/net/www/http/HttpClient", "writeRequests")
              .onEnter(Operand.ARGUMENT, DeferredOutput::posting)
              .onExit(DeferredOutput::sent),
          at(CHANNEL, "transferTo").onEnter(Operand.ARGUMENT, FileHooks::transferring),
          at(CHANNEL, "beginBlocking").onEnter(FileHooks::blocking),
          at(CHANNEL, "endBlocking").onExit(FileHooks::unblocked),
          at(List.of(SOCKET, "sun/nio/ch/SocketChannelImpl"), "write", "blockingWriteFully")
              .onEnter(SocketHooks::writing)
              .onExit(SocketHooks::returned),
          at(
                  List.of("java/net/Socket", "java/nio/channels/spi/AbstractInterruptibleChannel"),
                  "close")
              .afterwards(socket -> {
                UnreadBytes.closed(socket);
                HeldSocket.closed(socket);
              }),
          at(TlsCloses.OWNERS, "close").onEnter(TlsCloses::entering).onExit(TlsCloses::leaving),
          at(SOCKET, "implRead").onEnter(SocketHooks::reading).onExit(SocketHooks::returned),
          at(HTTP + "HttpClientImpl", "send")
              .onEnter(HttpClientHooks::waiting)
              .onExit(HttpClientHooks::answered),
          at(HTTP + "HttpClientImpl", "sendAsync")
              .onEnter(Operand.ARGUMENT, HttpClientHooks::sending),
          at(HTTP + "PlainHttpConnection", "connectAsync")
              .onEnter(Operand.ALL_ARGUMENTS, HttpClientHooks::connecting),
          at(HTTP + "Http1Exchange", "sendHeadersAsync").onEnter(HttpClientHooks::exchanging),
          at(HTTP + "Exchange", "readBodyAsync")
              .onEnter(Operand.ARGUMENT, HttpClientHooks::receiving),
          at("java/lang/ProcessImpl", "start")
              .onEnter(Operand.COMMAND, ProcessHooks::starting)
              .onExit(ProcessHooks::started),
          tasks("java/lang/Thread", "<init>"),
          tasks("java/lang/VirtualThread", "<init>"),
          at(CONCURRENT + "FutureTask", "<init>")
              .onEnter(Operand.ARGUMENT, TaskHooks::makingFuture),
          at(FUTURE, "asyncRunStage", "asyncSupplyStage", "completeAsync")
              .onEnter(Operand.ARGUMENT, TaskHooks::makingFuture),
          at(
                  List.of(CONCURRENT + "FutureTask", FUTURE + "$AsyncRun", FUTURE + "$AsyncSupply"),
                  "<init>")
              .afterwards(TaskHooks::madeFuture),
          at(CONCURRENT + "AbstractExecutorService", "submit")
              .onEnter(Operand.ARGUMENT, TaskHooks::submitting),
          // Guava's, by the end of its name, since many libraries carry a renamed copy.
          tasks("/util/concurrent/TrustedListenableFutureTask", "create"),
          STAGES.onEnter(Operand.ARGUMENT, TaskHooks::addingStage),
          STAGES.onEnter(Operand.EXECUTOR, TaskHooks::staging),
          tasks("com/google/common/util/concurrent/SequentialExecutor", "execute"),
          HANDLERS.onEnter(Operand.ARGUMENT, TaskHooks::handling),
          HANDLERS.onEnter(Operand.EXECUTOR, TaskHooks::stagingHandler),
          at(
                  List.of(
                      STREAM + "ReferencePipeline",
                      STREAM + "IntPipeline",
                      STREAM + "LongPipeline",
                      STREAM + "DoublePipeline"),
                  "forEach",
                  "forEachOrdered")
              .onEnter(Operand.ARGUMENT, TaskHooks::streaming),
          tasks(
              CONCURRENT + "ForkJoinPool",
              "execute",
              "submit",
              "invoke",
              "externalSubmit",
              "lazySubmit",
              "submitWithTimeout",
              "schedule",
              "scheduleAtFixedRate",
              "scheduleWithFixedDelay"),
          at(CONCURRENT + "ForkJoinTask", "fork").onEnter(ForkJoinHooks::forking),
          tasks(CONCURRENT + "ForkJoinTask", "adapt", "adaptInterruptible"),
          at(CONCURRENT + "RecursiveAction", "exec")
              .onEnter(Operand.INSTEAD, ForkJoinHooks::executing),
          at(CONCURRENT + "RecursiveTask", "exec")
              .onEnter(Operand.INSTEAD, ForkJoinHooks::executing),
          at(CONCURRENT + "CountedCompleter", "exec")
              .onEnter(Operand.INSTEAD, ForkJoinHooks::executing),
          tasks(CONCURRENT + "ThreadPerTaskExecutor", "execute", "submit"),
          at(CONCURRENT + "ThreadPoolExecutor", "execute")
              .onEnter(Operand.ARGUMENT, TaskHooks::queueing),
          at(CONCURRENT + "ThreadPoolExecutor", "reject")
              .onEnter(Operand.ARGUMENT, Rejections::entering)
              .onExit(Rejections::leaving),
          tasks(FUTURE + "$DelayedExecutor", "execute"),
          tasks(CONCURRENT + "ExecutorCompletionService", "submit"),
          at(
                  List.of(CONCURRENT + "ThreadPerTaskExecutor", CONCURRENT + "ForkJoinPool"),
                  "invokeAny",
                  "invokeAll")
              .onEnter(Operand.ARGUMENT, TaskHooks::invoking),
          at("java/lang/ApplicationShutdownHooks", "runHooks")
              .onEnter(Operand.ALL_ARGUMENTS, ExitHooks::starting)
              .onExit(ExitHooks::ended),
          at("java/util/Timer", "sched").onEnter(Operand.ARGUMENT, TaskHooks::scheduling),
          at("java/lang/Thread", "start").onEnter(TaskHooks::starting),
          at(List.of(), "run").onEnter(Operand.INSTEAD, NamedTasks::running),
          at(MapperCaches.STATEMENT, "isUseCache").onEnter(Operand.INSTEAD, MapperCaches::isUsed),
          at("org/postgresql/jdbc/PgConnection", "commit")
              .onEnter(Operand.INSTEAD, CommitHooks::committing),
          at(STATEMENT, "executeBatch").onEnter(Operand.INSTEAD, CommitHooks::sendingBatch),
          at(STATEMENT, "executeLargeBatch")
              .onEnter(Operand.INSTEAD, CommitHooks::sendingLargeBatch),
          at(List.of(STATEMENT, "org/postgresql/jdbc/PgPreparedStatement"), "addBatch")
              .onEnter(CommitHooks::filling),
          at(STATEMENT, "clearBatch").onEnter(CommitHooks::clearing),
          at(EXECUTOR, "startCopy", "fastpathCall").onEnter(CommitHooks::startingCall),
          at(
                  "org/postgresql/copy/CopyManager",
                  "copyIn(Ljava/lang/String;)Lorg/postgresql/copy/CopyIn;",
                  "copyOut(Ljava/lang/String;)Lorg/postgresql/copy/CopyOut;")
              .onEnter(Operand.ALL_ARGUMENTS, CopyHooks::starting)
              .onExit(CopyHooks::started),
          at(EXECUTOR, "endCopy", "readFromCopy")
              .onEnter(CopyHooks::mayEnd)
              .onExit(CopyHooks::mayHaveEnded),
          at(EXECUTOR, "cancelCopy").onEnter(CopyHooks::mayEnd).onExit(CopyHooks::cancelled),
          at(EXECUTOR, "writeToCopy").onEnter(Operand.ALL_ARGUMENTS, CopyHooks::writing),
          at(STATEMENT, "executeInternal", "internalExecuteBatch")
              .onEnter(Operand.INSTEAD_WITH_ARGUMENTS, SelfCommits::sending),
          at(STATEMENT, "executeInternal", "internalExecuteBatch")
              .onEnter(Operand.ALL_ARGUMENTS, CommitHooks::sending)
              .onExit(CommitHooks::sent),
          statement("executeInternal"),
          statement("internalExecuteBatch"));

  /** Of two points in one method, the earlier is entered first and left last. */
  static final List<HookPoint> ALL =
      Stream.of(
              LogHooks.points(),
              JsonGenerators.points(),
              OkioSinks.points(),
              XmlWriters.points(),
              XmlTags.points(),
              LibraryCaches.points(),
              ResultHooks.points(),
              ReaderHooks.points(),
              GatePoints.all(),
              BufferPoints.filling(),
              ZipComments.points(),
              TaskResults.points(),
              Stage.opening(),
              EFFECTS,
              Stage.closing(),
              BufferPoints.failing())
          .flatMap(List::stream)
          .toList();

  boolean isIn(String type) {
    for (String owner : owners) {
      if (owner.startsWith("/") ? type.endsWith(owner) : type.equals(owner)) {
        return true;
      }
    }
    return false;
  }

  private static HookPoint statement(String method) {
    return at(STATEMENT, method)
        .onEnter(Operand.ALL_ARGUMENTS, StatementHooks::executing)
        .onExit(StatementHooks::executed);
  }

  private static HookPoint tasks(String owner, String... methods) {
    return at(owner, methods).onEnter(Operand.ARGUMENT, TaskHooks::handingOff);
  }

  static HookPoint at(String owner, String... methods) {
    return at(List.of(owner), methods);
  }

  static HookPoint at(List<String> owners, String... methods) {
    return new HookPoint(owners, List.of(methods), Operand.NONE, null, null);
  }

  HookPoint onEnter(Observer hook) {
    return new HookPoint(owners, methods, Operand.NONE, hook.asFunction(), exit);
  }

  HookPoint onEnter(Operand given, Hook hook) {
    return new HookPoint(owners, methods, given, hook.asFunction(), exit);
  }

  HookPoint afterwards(Observer hook) {
    return new HookPoint(owners, methods, Operand.AFTERWARDS, hook.asFunction(), exit);
  }

  HookPoint onExit(Observer hook) {
    return new HookPoint(owners, methods, operand, enter, hook.asFunction());
  }
}
