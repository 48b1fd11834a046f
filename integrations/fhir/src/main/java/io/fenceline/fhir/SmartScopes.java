package io.fenceline.fhir;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Which resource types a grant's scope reaches, if it is made of SMART's words. */
final class SmartScopes {
  private static final String ANY_TYPE = "*";
  private static final Pattern WORD = Pattern.compile("(?:patient|user|system)/([^.]+)\\..+");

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

  /** Whether it reaches no type that none of these scopes, made by {@link #reading}, reaches. */
  static boolean isWithin(String scope, List<String> permitted) {
    return permitted.contains(reading(""))
        || types(scope).allMatch(type -> permitted.contains(reading(type)));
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
