package io.fenceline.guard.internal.intercept;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.fenceline.guard.internal.gate.OtherCopies;
import java.io.IOException;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.UndeclaredThrowableException;
import java.security.ProtectionDomain;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import javax.management.JMException;
import org.jspecify.annotations.Nullable;

/** Installs the hooks, once for the life of the JVM. */
public final class Interception implements ClassFileTransformer {
  /** What to tell someone whose JVM cannot be instrumented. */
  public static final String NEEDS =
      "the guard cannot instrument this JVM's I/O. It needs -XX:+EnableDynamicAgentLoading, and the"
          + " modules java.instrument, java.sql, jdk.jfr and jdk.management. If every effect uses a sink, open the"
          + " guard withoutInterception()";

  /** The hooks live in a package of java.base that has nothing else worth opening. */
  private static final String HOME = "jdk.internal.event";

  private static final String BRIDGE = HOME + ".FencelineGate";

  /** These select JDK 17's old sockets, whose writes no hook sees. */
  private static final List<String> OLD_SOCKETS =
      List.of("jdk.net.usePlainSocketImpl", "jdk.net.usePlainDatagramSocketImpl");

  /** Those that a JVM may lack: a module's, a library's, and JDK 17's virtual threads. */
  private static final List<String> OPTIONAL =
      List.of(
          "sun/net/httpserver/",
          HookPoint.HTTP,
          "jdk/nio/zipfs/",
          "sun/nio/ch/sctp/",
          "org/",
          "java/lang/VirtualThread",
          "java/util/concurrent/ThreadPerTaskExecutor");

  /** These may be on the class path without the libraries that they need. */
  private static final List<String> NOT_PRELOADED =
      List.of("/", "ch/qos/", "com/", "okio/", "org/apache/logging/");

  /** The JVM refuses to load this in a class's place. */
  private static final byte[] NO_CLASS = {0};

  /** The JVM swallows a transformer's exception, so it waits here for the thread that asked. */
  private static final ThreadLocal<@Nullable IllegalStateException> FAILURE = new ThreadLocal<>();

  private static volatile @Nullable Interception installed;

  /** The hooks that did fit stay in place, so there is no second attempt. */
  private static @Nullable String whyFailed;

  private final Instrumentation instrumentation;
  private final Rewriter rewriter;
  private final Set<String> owners = ConcurrentHashMap.newKeySet();
  private final List<String> nameEnds;

  private Interception(Instrumentation instrumentation, Rewriter rewriter) {
    this.instrumentation = instrumentation;
    this.rewriter = rewriter;
    HookPoint.ALL.forEach(point -> owners.addAll(point.owners()));
    nameEnds = owners.stream().filter(owner -> owner.startsWith("/")).toList();
  }

  /** Throws {@code IllegalStateException} if this JVM does not allow it, or a hook does not fit. */
  public static synchronized void install() {
    if (whyFailed != null) {
      throw new IllegalStateException("the guard cannot install its hooks: " + whyFailed);
    }
    if (installed != null) {
      return;
    }
    for (String property : OLD_SOCKETS) {
      if (!System.getProperty(property, "false").equalsIgnoreCase("false")) {
        throw new IllegalStateException("the guard cannot see the writes of -D" + property);
      }
    }
    // Two class loaders may each have a guard.
    String bridge = BRIDGE + Long.toHexString(System.nanoTime());
    Interception made;
    try {
      made = new Interception(AgentLoader.load(), new Rewriter(bridge.replace('.', '/')));
    } catch (IOException | JMException | ReflectiveOperationException | RuntimeException e) {
      throw new IllegalStateException(NEEDS, e);
    }
    installed = made;
    try {
      made.hookIn();
    } catch (ReflectiveOperationException | RuntimeException | LinkageError e) {
      made.instrumentation.removeTransformer(made);
      whyFailed = e.toString();
      throw new IllegalStateException("the guard cannot install its hooks: " + whyFailed, e);
    }
  }

  public static boolean isInstalled() {
    return installed != null;
  }

  /** Puts the hook into the {@code run} method that an application's class declares. */
  static void hookTask(Class<?> type) {
    Interception self = requireNonNull(installed);
    self.owners.add(type.getName().replace('.', '/'));
    self.retransform(type);
  }

  private void retransform(Class<?>... types) {
    try {
      FAILURE.remove();
      instrumentation.retransformClasses(types);
    } catch (UnmodifiableClassException e) {
      throw new IllegalStateException("the guard cannot instrument " + List.of(types), e);
    }
    IllegalStateException why = FAILURE.get();
    if (why != null) {
      throw why;
    }
  }

  /** A class of java.base that is not public, by its name in class files. */
  static Class<?> jdkClass(String name) {
    return requireNonNull(Class.forName(Object.class.getModule(), name.replace('/', '.')), name);
  }

  /** A field of the JDK that no method gives away. */
  static Field field(Class<?> type, String name) {
    requireNonNull(installed).open(type.getModule(), type.getPackageName());
    try {
      Field field = type.getDeclaredField(name);
      field.setAccessible(true);
      return field;
    } catch (NoSuchFieldException e) {
      throw new LinkageError("the guard does not know this JDK's " + type.getName(), e);
    }
  }

  /** Throws what the method throws, and wraps only a checked exception. */
  static @Nullable Object callTask(Method method, Object subject, @Nullable Object... arguments) {
    try {
      return method.invoke(subject, arguments);
    } catch (InvocationTargetException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e.getCause() instanceof RuntimeException failure
          ? failure
          : new UndeclaredThrowableException(e.getCause());
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot call " + method, e);
    }
  }

  /** A method of the JDK that is not public. */
  static Method method(Class<?> type, String name, Class<?>... parameters) {
    requireNonNull(installed).open(type.getModule(), type.getPackageName());
    try {
      Method method = type.getDeclaredMethod(name, parameters);
      method.setAccessible(true);
      return method;
    } catch (NoSuchMethodException e) {
      throw new LinkageError("the guard does not know this JDK's " + type.getName(), e);
    }
  }

  /** Calls such a method, and passes its exception on as it is. */
  static void call(Method method, Object owner, Object... arguments) throws IOException {
    try {
      method.invoke(owner, arguments);
    } catch (InvocationTargetException e) {
      if (e.getCause() instanceof IOException failure) {
        throw failure;
      }
      if (e.getCause() instanceof RuntimeException failure) {
        throw failure;
      }
      throw new IOException(e.getCause());
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot call " + method, e);
    }
  }

  static void write(Field field, Object owner, @Nullable Object value) {
    try {
      field.set(owner, value);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot write " + field, e);
    }
  }

  static @Nullable Object read(Field field, Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot read " + field, e);
    }
  }

  private void open(Module module, String name) {
    Set<Module> self = Set.of(Interception.class.getModule());
    instrumentation.redefineModule(
        module, Set.of(), Map.of(), Map.of(name, self), Set.of(), Map.of());
  }

  private void hookIn() throws ReflectiveOperationException {
    open(Object.class.getModule(), HOME);
    Class<?> bridge =
        MethodHandles.privateLookupIn(Class.forName(HOME + ".Event"), MethodHandles.lookup())
            .defineClass(rewriter.bridgeClass());
    joinOtherCopies(bridge);
    for (int i = 0; i < HookPoint.ALL.size(); i++) {
      setHook(bridge, Rewriter.field(i, false), HookPoint.ALL.get(i).enter());
      setHook(bridge, Rewriter.field(i, true), HookPoint.ALL.get(i).exit());
    }
    for (String owner : owners) {
      load(owner);
    }
    instrumentation.addTransformer(this, true);
    retransform(
        Arrays.stream(instrumentation.getAllLoadedClasses())
            .filter(type -> isHooked(type.getName().replace('.', '/')))
            .toArray(Class<?>[]::new));
  }

  @SuppressWarnings({"unchecked", "LockOnNonEnclosingClassLiteral"})
  private void joinOtherCopies(Class<?> bridge) throws ReflectiveOperationException {
    // A lock that every class loader shares.
    synchronized (Instrumentation.class) {
      Object gates = new CopyOnWriteArrayList<>();
      for (Class<?> other : instrumentation.getAllLoadedClasses()) {
        if (other.getName().startsWith(BRIDGE)) {
          gates = requireNonNullElse(other.getField(Rewriter.GATES).get(null), gates);
        }
      }
      bridge.getField(Rewriter.GATES).set(null, gates);
      OtherCopies.join((List<BiPredicate<Object, String>>) gates);
    }
  }

  /** Loads it now, so that a hook that does not fit fails {@code open}. */
  private static void load(String owner) throws ClassNotFoundException {
    try {
      if (NOT_PRELOADED.stream().noneMatch(owner::startsWith)) {
        Class.forName(
            owner.replace('/', '.'), false, Thread.currentThread().getContextClassLoader());
      }
    } catch (ClassNotFoundException absent) {
      if (OPTIONAL.stream().noneMatch(owner::startsWith)) {
        throw absent;
      }
    }
  }

  private boolean isHooked(String type) {
    for (String end : nameEnds) {
      if (type.endsWith(end)) {
        return true;
      }
    }
    return owners.contains(type);
  }

  private static void setHook(Class<?> bridge, String field, @Nullable BiFunction<?, ?, ?> hook)
      throws ReflectiveOperationException {
    if (hook != null) {

      // Loads its classes now, as loading them later might run the hooked methods.
      var unused = hook.apply(null, null);
      bridge.getField(field).set(null, hook);
    }
  }

  @Override
  public byte @Nullable [] transform(
      Module module,
      @Nullable ClassLoader loader,
      @Nullable String name,
      @Nullable Class<?> redefined,
      @Nullable ProtectionDomain domain,
      byte[] bytes) {
    if (name == null || !isHooked(name)) {
      return null;
    }
    try {
      if (!module.equals(Object.class.getModule())) {
        instrumentation.redefineModule(
            Object.class.getModule(),
            Set.of(),
            Map.of(HOME, Set.of(module)),
            Map.of(),
            Set.of(),
            Map.of());
      }
      return rewriter.rewrite(name, bytes);
    } catch (RuntimeException | LinkageError e) {
      String message = "the guard cannot instrument %s: %s".formatted(name, e.getMessage());
      if (redefined != null) {
        FAILURE.set(new IllegalStateException(message, e));
        return null;
      }
      // Receipts already claim the hooks, so the class must not run without them.
      System.err.println("fenceline: " + message + ". It will not be loaded.");
      return NO_CLASS.clone();
    }
  }
}
