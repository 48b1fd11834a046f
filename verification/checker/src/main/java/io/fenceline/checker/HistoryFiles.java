package io.fenceline.checker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Reads a history's files, several at a time, without holding them in memory. */
final class HistoryFiles {
  /** The history cannot be read, so nothing may be concluded from it. */
  static final class Unreadable extends RuntimeException {
    Unreadable(String message) {
      super(message);
    }
  }

  private static final int CHUNK_BYTES = 256 * 1024;
  private static final String HEADER = LineFormat.MAGIC + "\t" + LineFormat.VERSION;

  private final List<Path> files;

  HistoryFiles(Path out) throws IOException {
    Path root = out.resolve(LineFormat.DIRECTORY);
    if (!Files.isDirectory(root)) {
      throw new Unreadable(root + " is not a directory");
    }
    try (Stream<Path> paths = Files.walk(root)) {
      files = paths.filter(path -> path.toString().endsWith(LineFormat.SUFFIX)).sorted().toList();
    }
  }

  List<String> machines() {
    return files.stream().map(HistoryFiles::machineOf).distinct().toList();
  }

  /** Hands over each line whose text is wanted, with its machine, from one thread at a time. */
  void read(Predicate<String> wanted, BiConsumer<String, Line> reader) {
    files.parallelStream().forEach(file -> new Reading(file, wanted, reader).run());
  }

  private static String machineOf(Path file) {
    return file.getName(file.getNameCount() - 2).toString().intern();
  }

  /** One pass over one file. A last line without a line feed was torn by a crash, and is left. */
  private final class Reading {
    private final Path file;
    private final Predicate<String> wanted;
    private final BiConsumer<String, Line> reader;
    private int number;

    Reading(Path file, Predicate<String> wanted, BiConsumer<String, Line> reader) {
      this.file = file;
      this.wanted = wanted;
      this.reader = reader;
    }

    void run() {
      try (InputStream in = Files.newInputStream(file)) {
        String rest = "";
        byte[] chunk = in.readNBytes(CHUNK_BYTES);
        while (chunk.length > 0) {
          rest = handOver(rest + new String(chunk, UTF_8));
          chunk = in.readNBytes(CHUNK_BYTES);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private String handOver(String text) {
      List<Line> lines = new ArrayList<>();
      int start = 0;
      for (int end = text.indexOf('\n'); end >= 0; end = text.indexOf('\n', start)) {
        take(text.substring(start, end), lines);
        start = end + 1;
      }
      String machine = machineOf(file);
      synchronized (HistoryFiles.this) {
        lines.forEach(line -> reader.accept(machine, line));
      }
      return text.substring(start);
    }

    private void take(String text, List<Line> lines) {
      if (++number == 1) {
        if (!text.equals(HEADER)) {
          throw new Unreadable("%s starts with '%s', not with '%s'".formatted(file, text, HEADER));
        }
      } else if (wanted.test(text)) {
        try {
          lines.add(LineFormat.parse(text));
        } catch (IllegalArgumentException e) {
          throw new Unreadable("%s, line %d: %s".formatted(file, number, e.getMessage()));
        }
      }
    }
  }
}
