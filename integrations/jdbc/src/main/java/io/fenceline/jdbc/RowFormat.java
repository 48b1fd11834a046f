package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import io.fenceline.data.Ticketed;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.sql.Array;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLState;

/** Maps a record's components to columns in snake case, followed by the tickets column. */
final class RowFormat<R extends Record> {
  private final List<String> columns = new ArrayList<>();
  private final List<Method> accessors = new ArrayList<>();
  private final List<Class<?>> boxedTypes = new ArrayList<>();
  private final Constructor<R> constructor;

  RowFormat(Class<R> type) {
    for (RecordComponent component : type.getRecordComponents()) {
      columns.add(component.getName().replaceAll("(?=[A-Z])", "_").toLowerCase(Locale.ROOT));
      accessors.add(component.getAccessor());
      boxedTypes.add(MethodType.methodType(component.getType()).wrap().returnType());
    }
    columns.add(TicketsColumn.NAME);
    try {
      constructor =
          type.getDeclaredConstructor(
              accessors.stream().map(Method::getReturnType).toArray(Class<?>[]::new));
    } catch (NoSuchMethodException e) {
      throw new IllegalArgumentException(type + " has no canonical constructor", e);
    }
    constructor.setAccessible(true);
    accessors.forEach(accessor -> accessor.setAccessible(true));
  }

  List<String> columns() {
    return columns;
  }

  void bind(PreparedStatement statement, Ticketed<R> row) throws SQLException {
    R value = row.uncheckedValue();
    for (int i = 0; i < accessors.size(); i++) {
      try {
        bind(statement, i + 1, accessors.get(i).invoke(value));
      } catch (ReflectiveOperationException | SQLException e) {
        throw misfit(i);
      }
    }
    statement.setObject(columns.size(), TicketsColumn.toParameter(row.ticketsToStore()));
  }

  /** Text goes without a type, so that the server takes it as the column's, such as jsonb. */
  static void bind(PreparedStatement statement, int index, @Nullable Object value)
      throws SQLException {
    if (value instanceof String || value instanceof Instant) {
      statement.setObject(index, value.toString(), Types.OTHER);
    } else if (value instanceof Enum<?> constant) {
      statement.setObject(index, constant.name(), Types.OTHER);
    } else {
      statement.setObject(index, value);
    }
  }

  /** The row has these tickets as well as its own. */
  Ticketed<R> read(ResultSet result, List<Ticket> shared) throws SQLException {
    @Nullable Object[] values = new Object[boxedTypes.size()];
    for (int i = 0; i < values.length; i++) {
      try {
        values[i] = read(result, i + 1, boxedTypes.get(i));
      } catch (SQLException | RuntimeException e) {
        throw misfit(i);
      }
      if (values[i] == null && accessors.get(i).getReturnType().isPrimitive()) {
        throw misfit(i);
      }
    }
    List<Ticket> own = TicketsColumn.read(result, columns.size());
    List<Ticket> all =
        own.containsAll(shared)
            ? own
            : Stream.concat(own.stream(), shared.stream()).distinct().toList();
    try {
      return Ticketed.of(all, constructor.newInstance(values));
    } catch (ReflectiveOperationException e) {
      // Its message may quote the row.
      Throwable cause = e.getCause() == null ? e : e.getCause();
      throw mismatch(constructor.getName() + " refused a row with " + cause.getClass().getName());
    }
  }

  private static @Nullable Object read(ResultSet result, int index, Class<?> type)
      throws SQLException {
    if (type == String.class) {
      return result.getString(index);
    }
    if (type == byte[].class) {
      return result.getBytes(index);
    }
    if (type == Instant.class) {
      OffsetDateTime time = result.getObject(index, OffsetDateTime.class);
      return time == null ? null : time.toInstant();
    }
    if (type.isArray()) {
      Array array = result.getArray(index);
      return array == null ? null : type.cast(array.getArray());
    }
    if (type.isEnum()) {
      String name = result.getString(index);
      return name == null
          ? null
          : Stream.of(type.getEnumConstants())
              .filter(constant -> ((Enum<?>) constant).name().equals(name))
              .findAny()
              .orElseThrow();
    }
    return result.getObject(index, type);
  }

  /** Leaves the driver's reason out, as it quotes the value. */
  private SQLException misfit(int index) {
    return mismatch(
        "the column %s does not fit the record's %s"
            .formatted(columns.get(index), accessors.get(index).getReturnType().getName()));
  }

  private static SQLException mismatch(String message) {
    return new SqlStates.Stated(message, PSQLState.DATA_TYPE_MISMATCH.getState(), null);
  }
}
