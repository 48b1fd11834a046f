package io.fenceline.guard.internal.intercept;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.channels.Channel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A zip file system as it was before its {@code close}, so that one which is stopped can be run
 * again. The JDK's changes each entry, and deletes its temporary file, as it writes it out.
 *
 * <p>The caller holds the file system's lock from the start to the end.
 */
final class ZipSnapshot {
  /** Those of an entry that can change. */
  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          Class<?> parent = type.getSuperclass();
          List<Field> all = new ArrayList<>(parent == null ? List.of() : get(parent));
          for (Field field : type.getDeclaredFields()) {
            if ((field.getModifiers() & (Modifier.STATIC | Modifier.FINAL)) == 0) {
              all.add(Interception.field(type, field.getName()));
            }
          }
          return all;
        }
      };

  private record Saved(Object entry, List<@Nullable Object> values) {}

  private final Object zip;
  private final Set<Path> temporaries;
  private final List<Saved> entries = new ArrayList<>();

  ZipSnapshot(Object zip) {
    this.zip = zip;
    temporaries = Set.copyOf(temporaries());
    for (Object entry : ZipInsides.changed(zip)) {
      List<@Nullable Object> values = new ArrayList<>();
      FIELDS.get(entry.getClass()).forEach(field -> values.add(Interception.read(field, entry)));
      entries.add(new Saved(entry, values));
    }
  }

  /**
   * Writes the entry's temporary file in the JDK's place, and keeps it. A {@code close} that gets
   * to its end deletes all that are left.
   */
  static void writeKeeping(Object entry, OutputStream out) throws IOException {
    Field file = field(entry, "file");
    if (Interception.read(file, entry) instanceof Path path
        && Interception.read(field(entry, "bytes"), entry) == null) {
      try (InputStream in = Files.newInputStream(path)) {
        in.transferTo(out);
      }
      Interception.write(file, entry, null);
    }
  }

  private static Field field(Object entry, String name) {
    return FIELDS.get(entry.getClass()).stream()
        .filter(field -> field.getName().equals(name))
        .findFirst()
        .orElseThrow();
  }

  /** For a {@code close} that has not begun to replace the file. It deletes what that wrote. */
  void restore() throws IOException {
    for (Saved saved : entries) {
      List<Field> fields = FIELDS.get(saved.entry().getClass());
      for (int i = 0; i < fields.size(); i++) {
        Interception.write(fields.get(i), saved.entry(), saved.values().get(i));
      }
    }
    if (ZipInsides.read(zip, "ch") instanceof Channel stored && !stored.isOpen()) {
      // The abort's last interrupt has closed it.
      ZipInsides.write(
          zip, "ch", Files.newByteChannel((Path) requireNonNull(ZipInsides.read(zip, "zfpath"))));
    }
    ZipInsides.write(zip, "isOpen", true);
    for (Path path : Set.copyOf(temporaries())) {
      if (!temporaries.contains(path)) {
        Files.deleteIfExists(path);
      }
    }
  }

  @SuppressWarnings("unchecked")
  private Set<Path> temporaries() {
    return (Set<Path>) requireNonNull(ZipInsides.read(zip, "tmppaths"));
  }
}
