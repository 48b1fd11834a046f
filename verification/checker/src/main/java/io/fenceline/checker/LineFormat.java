package io.fenceline.checker;

import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** A line as text: its record's name, then its fields in order, with tabs between. */
final class LineFormat {
  static final String MAGIC = "fenceline-drill-history";
  static final int VERSION = 1;
  static final String DIRECTORY = "history";
  static final String SUFFIX = ".tsv";

  private static final ClassValue<LineFormat> FORMATS =
      new ClassValue<>() {
        @Override
        protected LineFormat computeValue(Class<?> type) {
          return new LineFormat(type);
        }
      };

  /** Loaded by readers only, so that a component does not load every record class. */
  private static final class Names {
    static final Map<String, LineFormat> FORMAT_OF =
        Arrays.stream(Line.class.getPermittedSubclasses())
            .collect(Collectors.toUnmodifiableMap(Class::getSimpleName, FORMATS::get));
  }

  private final RecordComponent[] fields;
  private final Constructor<?> constructor;

  private LineFormat(Class<?> type) {
    fields = type.getRecordComponents();
    constructor = type.getConstructors()[0];
  }

  static void append(Line line, StringBuilder text) {
    text.append(line.getClass().getSimpleName());
    try {
      for (RecordComponent field : FORMATS.get(line.getClass()).fields) {
        String value = String.valueOf(field.getAccessor().invoke(line));
        text.append('\t').append(value.replace('\t', ' ').replace('\n', ' ').replace('\r', ' '));
      }
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot read " + line.getClass(), e);
    }
    text.append('\n');
  }

  /**
   * Reads a line without its line feed.
   *
   * @throws IllegalArgumentException if the text is not a line
   */
  static Line parse(String text) {
    String[] parts = text.split("\t", -1);
    LineFormat format = Names.FORMAT_OF.get(parts[0]);
    if (format == null) {
      throw new IllegalArgumentException("no kind of line is called '" + parts[0] + "'");
    }
    Object[] values = new Object[format.fields.length];
    RecordComponent last = format.fields[values.length - 1];
    if (parts.length == values.length && last.isAnnotationPresent(Line.Added.class)) {
      return parse(text + (last.getType() == int.class ? "\t0" : "\t"));
    }
    if (parts.length != values.length + 1) {
      throw new IllegalArgumentException(parts[0] + " needs " + values.length + " fields");
    }
    Arrays.setAll(values, i -> parser(format.fields[i].getType()).apply(parts[i + 1]));
    try {
      return (Line) format.constructor.newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot make a " + parts[0], e);
    }
  }

  private static Function<String, Object> parser(Class<?> type) {
    if (type == int.class) {
      return Integer::valueOf;
    } else if (type == long.class) {
      return Long::valueOf;
    } else if (type == double.class) {
      return Double::valueOf;
    } else if (type == IdSet.class) {
      return IdSet::parse;
    } else if (type == String.class) {
      return text -> text;
    }
    Object[] choices = type == boolean.class ? new Object[] {true, false} : type.getEnumConstants();
    return text -> choose(choices, text);
  }

  private static Object choose(Object[] choices, String text) {
    for (Object choice : choices) {
      if (choice.toString().equals(text)) {
        return choice;
      }
    }
    throw new IllegalArgumentException("'" + text + "' is none of " + Arrays.toString(choices));
  }
}
