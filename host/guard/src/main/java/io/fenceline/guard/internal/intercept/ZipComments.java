package io.fenceline.guard.internal.intercept;

import static io.fenceline.guard.internal.intercept.BufferPoints.ZIP;
import static io.fenceline.guard.internal.intercept.HookPoint.Operand.ALL_ARGUMENTS;
import static io.fenceline.guard.internal.intercept.HookPoint.at;
import static java.util.Objects.requireNonNull;

import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.intercept.DeferredOutput.Writer;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * A zip stream writes its comments only at its end, so each is written as an effect under the
 * tickets of the work that gave it. One that is refused is left out, since the other jobs' entries
 * need the directory. Unless it was revoked, the call then fails once the directory is whole.
 */
final class ZipComments {
  private static final String LACKS_COMMENT =
      "the zip file has all its entries, and lacks a comment";

  /** By the entry or the stream that has the comment. */
  private static final WeakIdentityMap<Writer> WRITERS = new WeakIdentityMap<>();

  private static final WeakIdentityMap<IOException> INCOMPLETE = new WeakIdentityMap<>();

  private ZipComments() {}

  static List<HookPoint> points() {
    return List.of(
        // An entry can be given its comment after it has been put.
        at(ZIP, "putNextEntry").onEnter(ALL_ARGUMENTS, (zip, all) -> note(zip, first(all))),
        at(ZIP, "setComment").onEnter(ALL_ARGUMENTS, (zip, all) -> note(zip, zip)),
        at(ZIP, "writeCEN")
            .onEnter(
                ALL_ARGUMENTS,
                (zip, all) -> writing(zip, zip == null ? null : Insides.entryOf(first(all))))
            .onExit(DeferredOutput::sent),
        at(ZIP, "writeEND")
            .onEnter(ALL_ARGUMENTS, (zip, all) -> writing(zip, zip))
            .onExit(DeferredOutput::sent),
        at(ZIP, "finish").afterwards(ZipComments::finished));
  }

  private static @Nullable Object first(@Nullable Object arguments) {
    return arguments instanceof Object[] given ? given[0] : null;
  }

  private static @Nullable Object note(@Nullable Object stream, @Nullable Object holder) {
    Writer writer = DeferredOutput.writer();
    if (holder != null && stream instanceof ZipOutputStream zip) {
      if (writer != null && Compressors.leadsOut(zip)) {
        WRITERS.put(holder, writer);
      } else {
        WRITERS.remove(holder);
      }
    }
    return null;
  }

  private static @Nullable Object writing(@Nullable Object stream, @Nullable Object holder) {
    Writer writer = holder == null ? null : WRITERS.get(holder);
    DeferredOutput.enterCall(
        writer == null
            ? () -> {}
            : permitOrHide(requireNonNull(stream), requireNonNull(holder), writer));
    return null;
  }

  private static Permit.Scope permitOrHide(Object stream, Object holder, Writer writer) {
    Field field = holder instanceof ZipEntry ? Insides.OF_ENTRY : Insides.OF_STREAM;
    Object comment = Interception.read(field, holder);
    if (comment == null || writer.tickets().isEmpty()) {
      return () -> {};
    }
    try {
      return DeferredOutput.beginUnder(writer.guard(), writer.tickets());
    } catch (Refused refused) {
      if (refused.reason() != Refused.Reason.REVOKED
          || !writer.tickets().contains(refused.ticket())) {
        INCOMPLETE.put(stream, DeferredOutput.failure(LACKS_COMMENT, refused));
      }
    } catch (IllegalStateException | IllegalArgumentException closedOrForeign) {
      INCOMPLETE.put(stream, new IOException(LACKS_COMMENT, closedOrForeign));
    }
    Interception.write(field, holder, null);
    return () -> Interception.write(field, holder, comment);
  }

  private static void finished(@Nullable Object stream) throws IOException {
    IOException failure = stream == null ? null : INCOMPLETE.get(stream);
    if (stream != null && failure != null) {
      INCOMPLETE.remove(stream);
      throw failure;
    }
  }

  /** Loaded on first use, since the points are listed before any field can be opened. */
  private static final class Insides {
    static final Field OF_ENTRY = Interception.field(ZipEntry.class, "comment");
    static final Field OF_STREAM = Interception.field(ZipOutputStream.class, "comment");
    private static final Field ENTRY =
        Interception.field(Interception.jdkClass(ZIP + "$XEntry"), "entry");

    static @Nullable Object entryOf(@Nullable Object listed) {
      return Interception.read(ENTRY, requireNonNull(listed));
    }
  }
}
