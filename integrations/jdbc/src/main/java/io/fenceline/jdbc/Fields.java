package io.fenceline.jdbc;

import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import org.postgresql.core.Field;

/**
 * Copies the driver's fields, whose length is an int in some of its versions and a short in others.
 */
final class Fields {
  private static final Method LENGTH;
  private static final Constructor<Field> NEW;

  static {
    try {
      LENGTH = Field.class.getMethod("getLength");
      NEW =
          Field.class.getConstructor(
              String.class, int.class, LENGTH.getReturnType(), int.class, int.class, int.class);
    } catch (NoSuchMethodException unknown) {
      throw new LinkageError("Fenceline does not know this PostgreSQL driver", unknown);
    }
  }

  private Fields() {}

  static Field copyOf(Field own) {
    try {
      Field copy =
          NEW.newInstance(
              own.getColumnLabel(),
              own.getOID(),
              LENGTH.invoke(own),
              own.getMod(),
              own.getTableOid(),
              own.getPositionInTable());
      copy.setFormat(own.getFormat());
      return copy;
    } catch (ReflectiveOperationException impossible) {
      throw new LinkageError("a field of the driver's could not be copied", impossible);
    }
  }
}
