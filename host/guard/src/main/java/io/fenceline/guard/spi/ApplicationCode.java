package io.fenceline.guard.spi;

import java.security.CodeSource;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells an application's classes from its libraries'. A unit of work passes its tickets only to
 * tasks of the former. Another maker's class is a library's, but one of the application's own maker
 * may be either, unless its package or its jar is known.
 */
public final class ApplicationCode {
  private static final String APPLICATION = "fenceline.code.application";
  private static final String LIBRARIES = "fenceline.code.libraries";
  private static final String FENCELINE = "io.fenceline";
  private static final String UNKNOWN_TASK =
      "a task of the package %s, which may be the application's or a library's. If its tasks work"
          + " for their caller, list it in "
          + APPLICATION
          + ". If they serve everyone, list it in "
          + LIBRARIES;
  private static final Pattern PACKAGE =
      Pattern.compile("\\p{javaJavaIdentifierPart}+(\\.\\p{javaJavaIdentifierPart}+)*");

  private static final Pattern OWN_LIBRARIES =
      Pattern.compile(
          "io\\.fenceline\\.(guard(\\..*)?|spring|data|jdbc|kafka|cache|export|encryption|valkey|client)");

  /** Domains that unrelated makers share, so that the next part of a name tells them apart. */
  private static final Pattern SHARED_DOMAINS =
      Pattern.compile(
          "(com|io)\\.git(hub|lab)|net\\.(sf|sourceforge)|com\\.google(code)?"
              + "|org\\.(apache|eclipse|codehaus|glassfish|jboss|bitbucket|springframework)"
              + "|[a-z]{2}\\.(ac|co|com|edu|gov|net|nhs|org)");

  private static final Set<String> ORGANISATIONS = ConcurrentHashMap.newKeySet();

  /** Whether each package is the application's, with those beneath it. The nearest one decides. */
  private static final Map<String, Boolean> PACKAGES = new ConcurrentHashMap<>();

  private static final Set<Jar> JARS = ConcurrentHashMap.newKeySet();

  private static final ClassValue<Jar> JAR_OF =
      new ClassValue<>() {
        @Override
        protected Jar computeValue(Class<?> type) {
          CodeSource source = type.getProtectionDomain().getCodeSource();
          String location = source == null ? "" : String.valueOf(source.getLocation());
          return new Jar(location, organisation(type.getPackageName()));
        }
      };

  /** One maker's classes in a jar or a directory. */
  private record Jar(String location, String organisation) {}

  private ApplicationCode() {}

  public static void addPackage(String name) {
    if (!PACKAGES.containsKey(name) && !OWN_LIBRARIES.matcher(name).matches()) {
      ORGANISATIONS.add(organisation(name));
      // Our own libraries are known, so all else of ours is one program, such as the sidecar.
      PACKAGES.putIfAbsent(organisation(name).equals(FENCELINE) ? FENCELINE : name, true);
    }
  }

  /** Adds the class's package and its module. */
  public static void add(Class<?> type) {
    if (!isFencelines(type)) {
      addPackage(type.getPackageName());
      addModuleOf(type);
    }
  }

  /**
   * Adds its maker's classes in its jar, unless libraries such as the guard were merged into it.
   */
  public static void addModuleOf(Class<?> type) {
    Jar jar = JAR_OF.get(type);
    if (mayContain(type) && !jar.location().equals(JAR_OF.get(ApplicationCode.class).location())) {
      JARS.add(jar);
    }
  }

  /** Adds the code that has called the guard, and what the system properties list. */
  public static void addCaller() {
    addListed(name -> System.getProperty(name, "").split(",", -1));
    StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
        .walk(all ->
            all.map(StackWalker.StackFrame::getDeclaringClass)
                .filter(type -> !type.getPackageName().startsWith("io.fenceline.guard"))
                .findFirst())
        .ifPresent(ApplicationCode::add);
  }

  /** Takes the two lists of packages from these settings. */
  public static void addListed(Function<String, String[]> settings) {
    for (String list : List.of(APPLICATION, LIBRARIES)) {
      for (String entry : settings.apply(list)) {
        String name = entry.strip();
        if (name.isEmpty()) {
          continue;
        } else if (!PACKAGE.matcher(name).matches()) {
          throw new IllegalArgumentException(list + " lists '" + name + "', which is no package");
        } else if (list.equals(APPLICATION)) {
          ORGANISATIONS.add(organisation(name));
        }
        PACKAGES.put(name, list.equals(APPLICATION));
      }
    }
  }

  /** Whether the class is in one of Fenceline's libraries. */
  public static boolean isFencelines(Class<?> type) {
    return OWN_LIBRARIES.matcher(type.getPackageName()).matches();
  }

  /** Whether the class is known to be the application's. */
  public static boolean contains(Class<?> type) {
    Boolean stated = statedFor(type.getPackageName());
    return (stated != null ? stated : JARS.contains(JAR_OF.get(type))) && !isFencelines(type);
  }

  /** Whether it is the application's, or its maker's and not listed as a library's. */
  public static boolean mayContain(Class<?> type) {
    Boolean stated = statedFor(type.getPackageName());
    return (stated != null ? stated : ORGANISATIONS.contains(JAR_OF.get(type).organisation()))
        && !isFencelines(type);
  }

  /**
   * As {@link #contains}, for a task that is being handed off. A wrong guess would put a thread
   * that serves everyone under one patient's tickets, or lose track of a job.
   *
   * @throws IllegalStateException if nothing says whose the class is, unless the gate only observes
   */
  public static boolean ownsTask(Class<?> type) {
    if (contains(type)) {
      return true;
    } else if (!mayContain(type)) {
      return false;
    }
    String what = UNKNOWN_TASK.formatted(type.getPackageName());
    if (Observing.refuses(what, Observing.STANDARD_ERROR)) {
      throw new IllegalStateException("the guard refused " + what);
    }
    return true;
  }

  public static boolean isListedLibrary(Class<?> type) {
    Boolean stated = statedFor(type.getPackageName());
    return stated != null && !stated;
  }

  private static @Nullable Boolean statedFor(String name) {
    Boolean stated = PACKAGES.get(name);
    int dot = name.lastIndexOf('.');
    return (stated != null || dot < 0) ? stated : statedFor(name.substring(0, dot));
  }

  public static String organisation(String packageName) {
    int end = packageName.indexOf('.', packageName.indexOf('.') + 1);
    if (end >= 0 && SHARED_DOMAINS.matcher(packageName).region(0, end).matches()) {
      end = packageName.indexOf('.', end + 1);
    }
    return end < 0 ? packageName : packageName.substring(0, end);
  }
}
