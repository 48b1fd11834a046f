package io.fenceline.receipt;

import static io.fenceline.receipt.Checks.require;

import com.fasterxml.jackson.databind.JsonNode;
import io.fenceline.receipt.BundleLine.Called;
import io.fenceline.receipt.BundleLine.Exceptions;
import io.fenceline.receipt.BundleLine.Sealed;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** A bundle as JSON Lines in gzip, as docs/receipt-format.md lays it out. */
public final class BundleFile {
  public static final int MAX_BYTES = 48 << 20;
  private static final int MAX_UNPACKED_BYTES = 256 << 20;
  private static final int HASHES_PER_LINE = 1_000;
  private static final int BUFFER_BYTES = 1 << 16;

  private BundleFile() {}

  /** Tells a bundle from a receipt by the file's first bytes. */
  public static boolean isBundle(byte[] file) {
    return file.length > 1 && file[0] == 0x1f && file[1] == (byte) 0x8b;
  }

  /** Throws {@link IllegalArgumentException} if the file would be past a limit. */
  public static byte[] write(Bundle bundle) {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    try (OutputStream out =
        new BufferedOutputStream(new GZIPOutputStream(file, BUFFER_BYTES), BUFFER_BYTES)) {
      new Writer(out).write(bundle);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    requireAtMost(file.size(), MAX_BYTES, "");
    return file.toByteArray();
  }

  /**
   * Reads a bundle, without checking its proof.
   *
   * @throws IllegalArgumentException with the line and the cause, if it is not one
   */
  public static Bundle read(byte[] file) {
    requireAtMost(file.length, MAX_BYTES, "");
    try (Unpacker in = new Unpacker(file)) {
      byte[] text = in.readNBytes(MAX_UNPACKED_BYTES + 1);
      requireAtMost(text.length, MAX_UNPACKED_BYTES, " unpacked");
      require(in.endedWith(text.length), "not a bundle: something was added after its end");
      return new Reader(text).read();
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "not a bundle: it is cut short or damaged, or is not gzip", e);
    }
  }

  private static void requireAtMost(long bytes, int limit, String form) {
    require(bytes <= limit, "a bundle has at most " + (limit >> 20) + " MiB" + form);
  }

  /** The JDK's reader passes over whatever follows a gzip stream. */
  private static final class Unpacker extends GZIPInputStream {
    private static final int TRAILER_BYTES = 8;

    /** The inflater gets the whole file at once, so all that it leaves is still in its buffer. */
    Unpacker(byte[] file) throws IOException {
      super(new ByteArrayInputStream(file), file.length + 1);
    }

    /** Whether one stream gave all those bytes, and only its trailer follows it. */
    boolean endedWith(int unpackedBytes) {
      return inf.getBytesWritten() == unpackedBytes && inf.getRemaining() == TRAILER_BYTES;
    }
  }

  private static final class Writer {
    private final OutputStream out;
    private Exceptions lists = Exceptions.NONE;
    private long bytes;

    Writer(OutputStream out) {
      this.out = out;
    }

    void write(Bundle bundle) throws IOException {
      Evidence evidence = bundle.evidence();
      line("bundle", bundle.header());
      line("summary", bundle.summary());
      for (Evidence.RegistryStep step : evidence.registry()) {
        line("registry", step);
      }
      for (Evidence.Logged<Seal> seal : evidence.seals()) {
        use(new Exceptions(seal.statement().fenced(), seal.statement().expiredTables()));
        line("seal", Sealed.of(seal));
      }
      for (Evidence.Logged<RollCall.Statement> call : evidence.rollCalls()) {
        use(new Exceptions(call.statement().silent(), call.statement().silentTables()));
        line("roll_call", Called.of(call));
      }
      for (Evidence.Request request : evidence.requests()) {
        line("request", request);
      }
      List<String> hashes = bundle.hashes();
      for (int i = 0; i < hashes.size(); i += HASHES_PER_LINE) {
        line("hashes", hashes.subList(i, Math.min(hashes.size(), i + HASHES_PER_LINE)));
      }
    }

    private void use(Exceptions next) throws IOException {
      if (!next.equals(lists)) {
        lists = next;
        line("exceptions", next);
      }
    }

    private void line(String kind, Object value) throws IOException {
      byte[] json = ReceiptJson.bytes(Map.of(kind, value));
      bytes += json.length + 1;
      requireAtMost(bytes, MAX_UNPACKED_BYTES, " unpacked");
      out.write(json);
      out.write('\n');
    }
  }

  /** Takes the kinds of line in their one order, and looks one line ahead. */
  private static final class Reader {
    private final byte[] text;
    private int offset;
    private int number;
    private @Nullable JsonNode line;
    private Exceptions lists = Exceptions.NONE;

    Reader(byte[] text) {
      this.text = text;
    }

    Bundle read() {
      try {
        advance();
        JsonNode format = line == null ? null : line.at("/bundle/format");
        require(format != null && format.isInt(), "it has no format number");
        require(
            format != null && format.intValue() >= 1 && format.intValue() <= Bundle.FORMAT,
            "this is bundle format "
                + format
                + ", and only formats 1 to "
                + Bundle.FORMAT
                + " are known");
        Bundle.Header header = take("bundle", Bundle.Header.class);
        BundleSummary summary = take("summary", BundleSummary.class);
        Evidence evidence =
            new Evidence(
                all("registry", Evidence.RegistryStep.class),
                statements("seal", kind -> take(kind, Sealed.class).with(lists)),
                statements("roll_call", kind -> take(kind, Called.class).with(lists)),
                all("request", Evidence.Request.class));
        List<String> hashes =
            all("hashes", String[].class).stream().flatMap(Arrays::stream).toList();
        require(line == null, "it is of an unknown kind, or out of order");
        int due =
            header.later() != null
                ? Bundle.FORMAT_WITH_LATER
                : Bundle.formatOf(header.manifest(), evidence, header.tally() != null);
        require(header.format() == due, "its format was changed");
        return new Bundle(header, summary, evidence, hashes);
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "not a bundle: line " + number + ": " + e.getMessage(), e);
      }
    }

    private <T> List<T> statements(String kind, Function<String, T> take) {
      List<T> found = new ArrayList<>();
      while (true) {
        if (isAt("exceptions")) {
          lists = take("exceptions", Exceptions.class);
          require(
              isAt("seal") || isAt("roll_call"), "a seal or a roll call must follow exceptions");
        }
        if (!isAt(kind)) {
          return found;
        }
        found.add(take.apply(kind));
      }
    }

    private <T> List<T> all(String kind, Class<T> type) {
      List<T> found = new ArrayList<>();
      while (isAt(kind)) {
        found.add(take(kind, type));
      }
      return found;
    }

    private boolean isAt(String kind) {
      return line != null && line.size() == 1 && line.hasNonNull(kind);
    }

    private <T> T take(String kind, Class<T> type) {
      if (line == null || !isAt(kind)) {
        throw new IllegalArgumentException("it must be the " + kind);
      }
      T value = ReceiptJson.readExactly(line.get(kind), type);
      advance();
      return value;
    }

    private void advance() {
      if (offset == text.length) {
        line = null;
        return;
      }
      number++;
      int end = offset;
      while (end < text.length && text[end] != '\n') {
        end++;
      }
      require(end < text.length, "it has no end");
      line = ReceiptJson.tree(Arrays.copyOfRange(text, offset, end));
      offset = end + 1;
    }
  }
}
