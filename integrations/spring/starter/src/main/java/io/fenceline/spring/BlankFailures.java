package io.fenceline.spring;

import io.fenceline.guard.Refused;
import io.fenceline.guard.spi.ApplicationCode;
import io.fenceline.guard.spi.Observing;
import java.io.Serializable;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.sql.SQLException;
import java.util.Set;
import java.util.function.BiPredicate;
import org.apache.commons.logging.LogFactory;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import org.springframework.kafka.listener.BatchListenerFailedException;
import org.springframework.kafka.listener.ListenerExecutionFailedException;

/**
 * Copies a listener's exception without what it may quote of patients' data.
 *
 * <p>An error handler must still choose the same retries, topic and record. So a copy has the
 * classes and stack traces of the exception and its causes, a database's state and code, and the
 * fields that hold a record, a library's code or {@link NoPatientData}. No constructor of the
 * exception's own class runs, since it may have none that fits.
 */
final class BlankFailures {
  private static final int MAX_CAUSES = 16;
  private static final String TEXT =
      "the text of this %s may quote another grant's data, and is only in the debug log of "
          + ListenerAdvice.class.getName();
  private static final String WITHHELD =
      "to show an error handler the field %s.%s, which may come from another grant's data, and"
          + " reads as false or null: mark it @NoPatientData if it never does";
  private static final Set<Class<?>> ANY_VALUE =
      Set.of(Object.class, Serializable.class, Comparable.class, Number.class, Enum.class);
  private static final Set<Class<?>> NUMBERS = Set.of(Integer.class, Long.class, Short.class);

  /** Their fields name the consumer's group and the failed job. */
  private static final Set<Class<?>> SPRINGS =
      Set.of(ListenerExecutionFailedException.class, BatchListenerFailedException.class);

  private BlankFailures() {}

  static RuntimeException of(RuntimeException failure) {
    return (RuntimeException) copy(failure, MAX_CAUSES);
  }

  private static Throwable copy(Throwable failure, int causes) {
    if (failure instanceof Refused && failure.getCause() == null) {
      return failure;
    }
    Throwable cause =
        failure.getCause() == null || causes == 0 ? null : copy(failure.getCause(), causes - 1);
    for (Class<?> type = failure.getClass(); ; type = type.getSuperclass()) {
      Throwable copy = Modifier.isAbstract(type.getModifiers()) ? null : as(type, failure, cause);
      if (copy != null) {
        copy.setStackTrace(failure.getStackTrace());
        return copy;
      }
    }
  }

  /** Null if an object of that class does not work without its other fields, or shows a number. */
  @SuppressWarnings("ReferenceEquality")
  private static @Nullable Throwable as(
      Class<?> type, Throwable failure, @Nullable Throwable cause) {
    String text = TEXT.formatted(failure.getClass().getName());
    Throwable copy;
    Throwable numbered;
    try {
      copy = allocate(type, failure, text, cause);
      numbered = allocate(type, failure, text, cause);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the starter needs the JDK's module jdk.unsupported", e);
    }
    try {
      copyFields(failure, copy, BlankFailures::holdsNoData);
      String withoutNumbers = copy.toString();
      copyFields(
          failure, numbered, (field, value) -> holdsNoData(field, value) || hasNoBlank(value));
      copyFields(failure, copy, (field, value) -> isNumber(value) && isLibrarys(field, value));
      // A number that its text shows may be a patient's, and a zero in its place could mislead.
      return numbered.toString().equals(withoutNumbers) && copy.getCause() == cause ? copy : null;
    } catch (IllegalAccessException | RuntimeException incomplete) {
      return null;
    }
  }

  /** An error handler is given the records anyway. */
  private static boolean holdsNoData(Field field, Object value) {
    if (value instanceof ConsumerRecord || field.isAnnotationPresent(NoPatientData.class)) {
      return true;
    }
    // A handler may choose by it, so its owner must hear that it is blank.
    return (value instanceof Boolean || value instanceof Enum)
        && (isLibrarys(field, value)
            || !Observing.refusesAloud(
                WITHHELD.formatted(field.getDeclaringClass().getName(), field.getName()),
                LogFactory.getLog(BlankFailures.class)::warn));
  }

  private static boolean isNumber(Object value) {
    return NUMBERS.contains(value.getClass());
  }

  /** Its blank looks like a value. */
  private static boolean hasNoBlank(Object value) {
    return isNumber(value) || value instanceof Boolean;
  }

  /** Such as an HTTP status. A field of a wider type, or of the application's, may hold a value. */
  private static boolean isLibrarys(Field field, Object value) {
    return !ANY_VALUE.contains(field.getType())
        && !ApplicationCode.mayContain(field.getDeclaringClass())
        && !ApplicationCode.mayContain(value.getClass());
  }

  private static void copyFields(
      Throwable failure, Throwable copy, BiPredicate<Field, Object> wanted)
      throws IllegalAccessException {
    for (Class<?> type = copy.getClass(); type != Throwable.class; type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        boolean isOpen = !Modifier.isStatic(field.getModifiers()) && field.trySetAccessible();
        Object value = isOpen ? field.get(failure) : null;
        if (value != null && (SPRINGS.contains(type) || wanted.test(field, value))) {
          field.set(copy, value);
        }
      }
    }
  }

  private static Throwable allocate(
      Class<?> type, Throwable failure, String text, @Nullable Throwable cause)
      throws ReflectiveOperationException {
    if (SQLException.class.isAssignableFrom(type) && failure instanceof SQLException sql) {
      var inherited =
          SQLException.class.getConstructor(String.class, String.class, int.class, Throwable.class);
      return allocate(type, inherited, text, sql.getSQLState(), sql.getErrorCode(), cause);
    }
    return allocate(
        type, Throwable.class.getConstructor(String.class, Throwable.class), text, cause);
  }

  /** By reflection, since the compiler warns of this class, which the JDK keeps for the purpose. */
  private static Throwable allocate(
      Class<?> type, Constructor<?> inherited, @Nullable Object... arguments)
      throws ReflectiveOperationException {
    Class<?> factory = Class.forName("sun.reflect.ReflectionFactory");
    Object constructor =
        factory
            .getMethod("newConstructorForSerialization", Class.class, Constructor.class)
            .invoke(factory.getMethod("getReflectionFactory").invoke(null), type, inherited);
    return (Throwable) ((Constructor<?>) constructor).newInstance(arguments);
  }
}
