package io.fenceline.jdbc;

import java.lang.reflect.Proxy;
import java.sql.Array;
import java.sql.Blob;
import java.sql.Clob;
import java.sql.ParameterMetaData;
import java.sql.ResultSetMetaData;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGResultSetMetaData;

/**
 * The driver's metadata, arrays and large objects talk to the server on their own, as to look up a
 * type. That is part of the guarded connection, so the gate must let it pass.
 */
final class DriverObjects {
  private static final List<Class<?>> TYPES =
      List.of(
          ResultSetMetaData.class,
          PGResultSetMetaData.class,
          ParameterMetaData.class,
          Array.class,
          Blob.class,
          Clob.class);

  private static final ClassValue<Class<?>[]> TYPES_OF =
      new ClassValue<>() {
        @Override
        protected Class<?>[] computeValue(Class<?> own) {
          return TYPES.stream().filter(type -> type.isAssignableFrom(own)).toArray(Class<?>[]::new);
        }
      };

  private DriverObjects() {}

  /** Returns any other value as it is. */
  @SuppressWarnings("ReferenceEquality") // A proxy equals only itself.
  static @Nullable Object exempt(@Nullable Object value) {
    if (value == null || TYPES_OF.get(value.getClass()).length == 0) {
      return value;
    }
    return Proxy.newProxyInstance(
        DriverObjects.class.getClassLoader(),
        TYPES_OF.get(value.getClass()),
        (proxy, method, arguments) ->
            method.getName().equals("equals")
                ? proxy == arguments[0]
                : Forwarder.call(
                    value, method, arguments == null ? Forwarder.NO_ARGUMENTS : arguments));
  }
}
