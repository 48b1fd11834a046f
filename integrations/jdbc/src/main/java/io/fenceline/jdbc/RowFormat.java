package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import io.fenceline.data.Ticketed;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.sql.Array;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Maps a record's components to columns in snake case, followed by the tickets column. */
final class RowFormat<R extends Record> {
  static final String TICKETS = "tickets";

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
    columns.add(TICKETS);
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
    try {
      for (int i = 0; i < accessors.size(); i++) {
        statement.setObject(i + 1, accessors.get(i).invoke(row.uncheckedValue()));
      }
    } catch (ReflectiveOperationException e) {
      throw new SQLException("cannot read a " + constructor.getName(), e);
    }
    statement.setArray(columns.size(), toArray(statement.getConnection(), row.tickets()));
  }

  Ticketed<R> read(ResultSet result) throws SQLException {
    Object[] values = new Object[boxedTypes.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = result.getObject(i + 1, boxedTypes.get(i));
    }
    try {
      return Ticketed.of(tickets(result), constructor.newInstance(values));
    } catch (ReflectiveOperationException | IllegalArgumentException e) {
      throw new SQLException("a row does not fit " + constructor.getName() + ": " + e, e);
    }
  }

  static List<Ticket> tickets(ResultSet result) throws SQLException {
    try {
      String[] texts = (String[]) result.getArray(TICKETS).getArray();
      return Arrays.stream(texts).map(text -> Ticket.parse(String.valueOf(text))).toList();
    } catch (IllegalArgumentException e) {
      throw new SQLException("a row's tickets column is unreadable: " + e.getMessage(), e);
    }
  }

  static Array toArray(Connection connection, List<Ticket> tickets) throws SQLException {
    return connection.createArrayOf(
        "text", tickets.stream().map(Ticket::toString).toArray(String[]::new));
  }
}
