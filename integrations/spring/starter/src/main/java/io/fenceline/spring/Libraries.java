package io.fenceline.spring;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ClassUtils;

/** Which optional libraries the application has. The classes that use one load only if it does. */
final class Libraries {
  static final boolean HIBERNATE =
      has("org.hibernate.Session") && has("org.springframework.orm.jpa.EntityManagerHolder");

  private Libraries() {}

  /** Whether the object has a type that the starter is not compiled against. */
  static boolean isA(Object object, String type) {
    return isSubtype(object.getClass(), type);
  }

  private static boolean isSubtype(@Nullable Class<?> actual, String type) {
    return actual != null
        && (actual.getName().equals(type)
            || isSubtype(actual.getSuperclass(), type)
            || Stream.of(actual.getInterfaces()).anyMatch(each -> isSubtype(each, type)));
  }

  private static boolean has(String type) {
    return ClassUtils.isPresent(type, Libraries.class.getClassLoader());
  }
}
