package io.fenceline.jdbc;

import io.fenceline.guard.Gate;
import io.fenceline.guard.Permit;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.SQLException;
import java.sql.Wrapper;
import org.jspecify.annotations.Nullable;

/** Stands in for a JDBC object, and passes on each call that a subclass does not handle. */
abstract class Forwarder implements InvocationHandler {
  static final Object[] NO_ARGUMENTS = {};

  private final Wrapper target;

  Forwarder(Wrapper target) {
    this.target = target;
  }

  abstract @Nullable Object handle(Object proxy, Method method, Object[] arguments)
      throws SQLException;

  final <T> T as(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(Forwarder.class.getClassLoader(), new Class<?>[] {type}, this));
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // A proxy equals only itself.
  public final @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] given)
      throws SQLException {
    Object[] arguments = given == null ? NO_ARGUMENTS : given;
    return switch (method.getName()) {
      case "equals" -> proxy == arguments[0];
      case "hashCode" -> System.identityHashCode(proxy);
      // The driver's own text for a statement has its parameters in it.
      case "toString" -> "guarded " + target.getClass().getSimpleName();
      case "isWrapperFor" -> own(proxy, arguments) != null || target.isWrapperFor(type(arguments));
      case "unwrap" -> {
        Object own = own(proxy, arguments);
        yield own != null ? own : handle(proxy, method, arguments);
      }
      case "executeQuery", "next" -> {
        try {
          yield DriverObjects.exempt(handle(proxy, method, arguments));
        } catch (SQLException failure) {
          throw SqlStates.ofQuery(failure);
        }
      }
      default -> DriverObjects.exempt(handle(proxy, method, arguments));
    };
  }

  final @Nullable Object forward(Method method, Object[] arguments) throws SQLException {
    return call(target, method, arguments);
  }

  static @Nullable Object call(Object on, Method method, Object[] arguments) throws SQLException {
    try (Permit.Scope own = Gate.exempt()) {
      return method.invoke(on, arguments);
    } catch (IllegalAccessException e) {
      throw new LinkageError("JDBC's methods are public", e);
    } catch (InvocationTargetException e) {
      if (e.getCause() instanceof RuntimeException unchecked) {
        throw unchecked;
      }
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e.getCause() instanceof SQLException failure ? failure : new SQLException(e.getCause());
    }
  }

  private @Nullable Object own(Object proxy, Object[] arguments) {
    Class<?> type = type(arguments);
    return type.isInstance(proxy) ? proxy : type.isInstance(this) ? this : null;
  }

  private static Class<?> type(Object[] arguments) {
    return (Class<?>) arguments[0];
  }
}
