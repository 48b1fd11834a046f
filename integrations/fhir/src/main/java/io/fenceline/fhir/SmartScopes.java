package io.fenceline.fhir;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Which resource types a grant's scope reaches, if it is made of SMART's words. */
final class SmartScopes {
  private static final String ANY_TYPE = "*";
  private static final Pattern WORD = Pattern.compile("(?:patient|user|system)/([^.]+)\\.(.+)");

  /** What follows the dot if a word only reads and searches, in SMART's first or second version. */
  private static final Pattern READS = Pattern.compile("(read|rs|r|s)(\\?.*)?");

  private SmartScopes() {}

  /** The scope that reads one type, or every type if that is empty. */
  static String reading(String type) {
    return "patient/" + (type.isEmpty() ? ANY_TYPE : type) + ".read";
  }

  static boolean mayInclude(String scope, String type) {
    return types(scope).anyMatch(named -> named.equals(type) || named.equals(ANY_TYPE));
  }

  static boolean isOnly(String scope, String type) {
    return types(scope).allMatch(type::equals);
  }

  /** Whether it only reads, and only types that these scopes, made by {@link #reading}, reach. */
  static boolean isWithin(String scope, List<String> permitted) {
    boolean writes =
        Stream.of(scope.split(" "))
            .map(WORD::matcher)
            .anyMatch(smart -> smart.matches() && !READS.matcher(smart.group(2)).matches());
    return !writes
        && (permitted.contains(reading(""))
            || types(scope).allMatch(type -> permitted.contains(reading(type))));
  }

  /** A word of another kind could mean anything. */
  private static Stream<String> types(String scope) {
    return Stream.of(scope.split(" "))
        .map(word -> {
          Matcher smart = WORD.matcher(word);
          return smart.matches() ? smart.group(1) : ANY_TYPE;
        });
  }
}
