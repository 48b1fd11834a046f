package io.fenceline.guard.internal.core;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/**
 * Tells an application's classes from its libraries', by the part of their package's name that
 * names their maker. A unit of work passes its tickets only to tasks of the former.
 */
public final class ApplicationCode {
  private static final Pattern OWN_LIBRARIES =
      Pattern.compile(
          "io\\.fenceline\\.(guard(\\..*)?|spring|data|jdbc|kafka|cache|export|client)");

  /** Domains that unrelated makers share, so that the next part of a name tells them apart. */
  private static final Pattern SHARED_DOMAINS =
      Pattern.compile(
          "(com|io)\\.git(hub|lab)|net\\.(sf|sourceforge)|com\\.google(code)?"
              + "|org\\.(apache|eclipse|codehaus|glassfish|jboss|bitbucket|springframework)"
              + "|[a-z]{2}\\.(ac|co|com|edu|gov|net|nhs|org)");

  private static final Set<String> ORGANISATIONS = ConcurrentHashMap.newKeySet();

  private ApplicationCode() {}

  public static void addPackage(String name) {
    if (!OWN_LIBRARIES.matcher(name).matches()) {
      ORGANISATIONS.add(organisation(name));
    }
  }

  /** Adds the code that has called the guard. */
  public static void addCaller() {
    StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
        .walk(all ->
            all.map(frame -> frame.getDeclaringClass().getPackageName())
                .filter(name -> !name.startsWith("io.fenceline.guard"))
                .findFirst())
        .ifPresent(ApplicationCode::addPackage);
  }

  /** Whether the class is in one of Fenceline's libraries. */
  public static boolean isFencelines(Class<?> type) {
    return OWN_LIBRARIES.matcher(type.getPackageName()).matches();
  }

  public static boolean contains(Class<?> type) {
    return ORGANISATIONS.contains(organisation(type.getPackageName())) && !isFencelines(type);
  }

  public static String organisation(String packageName) {
    int end = packageName.indexOf('.', packageName.indexOf('.') + 1);
    if (end >= 0 && SHARED_DOMAINS.matcher(packageName).region(0, end).matches()) {
      end = packageName.indexOf('.', end + 1);
    }
    return end < 0 ? packageName : packageName.substring(0, end);
  }
}
