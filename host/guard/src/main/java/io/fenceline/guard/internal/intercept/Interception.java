package io.fenceline.guard.internal.intercept;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.security.ProtectionDomain;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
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

  /** JDK 17 has no virtual threads. */
  private static final Set<String> OPTIONAL =
      Set.of("java/lang/VirtualThread", "java/util/concurrent/ThreadPerTaskExecutor");

  private static volatile @Nullable Interception installed;

  private final Instrumentation instrumentation;
  private final Rewriter rewriter;
  private final Set<String> owners = ConcurrentHashMap.newKeySet();
  private volatile @Nullable RuntimeException failure;

  private Interception(Instrumentation instrumentation, Rewriter rewriter) {
    this.instrumentation = instrumentation;
    this.rewriter = rewriter;
    HookPoint.ALL.forEach(point -> owners.addAll(point.owners()));
  }

  /** Throws {@code IllegalStateException} if this JVM does not allow it. */
  public static synchronized void install() {
    if (installed != null) {
      return;
    }
    try {
      // Two class loaders may each have a guard.
      String bridge = HOME + ".FencelineHooks" + Long.toHexString(System.nanoTime());
      var made = new Interception(AgentLoader.load(), new Rewriter(bridge.replace('.', '/')));
      made.hookIn();
      installed = made;
    } catch (IOException
        | JMException
        | ReflectiveOperationException
        | UnmodifiableClassException
        | RuntimeException e) {
      throw new IllegalStateException(NEEDS, e);
    }
  }

  /** Puts the hook into the {@code run} method that an application's class declares. */
  static void hookTask(Class<?> type) {
    Interception self = requireNonNull(installed);
    self.owners.add(type.getName().replace('.', '/'));
    try {
      self.instrumentation.retransformClasses(type);
    } catch (UnmodifiableClassException e) {
      throw new IllegalStateException("cannot follow a " + type.getName() + "; use a HandOff", e);
    }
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

  /** A method of the JDK that takes no arguments, and is not public. */
  static Method method(Class<?> type, String name) {
    requireNonNull(installed).open(type.getModule(), type.getPackageName());
    try {
      Method method = type.getDeclaredMethod(name);
      method.setAccessible(true);
      return method;
    } catch (NoSuchMethodException e) {
      throw new LinkageError("the guard does not know this JDK's " + type.getName(), e);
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

  private void hookIn() throws ReflectiveOperationException, UnmodifiableClassException {
    open(Object.class.getModule(), HOME);
    Class<?> bridge =
        MethodHandles.privateLookupIn(Class.forName(HOME + ".Event"), MethodHandles.lookup())
            .defineClass(rewriter.bridgeClass());
    for (int i = 0; i < HookPoint.ALL.size(); i++) {
      setHook(bridge, Rewriter.field(i, false), HookPoint.ALL.get(i).enter());
      setHook(bridge, Rewriter.field(i, true), HookPoint.ALL.get(i).exit());
    }
    for (String owner : owners) {
      if (!owner.startsWith("org/")
          && !owner.startsWith(HookPoint.HTTP)
          && !owner.startsWith(HookPoint.ZIP)
          && (!OPTIONAL.contains(owner) || Runtime.version().feature() >= 21)) {
        Class.forName(owner.replace('/', '.'), false, null);
      }
    }
    instrumentation.addTransformer(this, true);
    instrumentation.retransformClasses(
        Arrays.stream(instrumentation.getAllLoadedClasses())
            .filter(type -> owners.contains(type.getName().replace('.', '/')))
            .toArray(Class<?>[]::new));
    RuntimeException failed = failure;
    if (failed != null) {
      instrumentation.removeTransformer(this);
      throw failed;
    }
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
    if (name == null || !owners.contains(name)) {
      return null;
    }
    try {
      if (loader != null) {
        instrumentation.redefineModule(
            Object.class.getModule(),
            Set.of(),
            Map.of(HOME, Set.of(module)),
            Map.of(),
            Set.of(),
            Map.of());
      }
      return rewriter.rewrite(name, bytes);
    } catch (RuntimeException e) {
      // The JVM would swallow it. A driver that has changed only loses its gentle abort.
      failure = loader == null ? e : failure;
      return null;
    }
  }
}
