package io.fenceline.history;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.fenceline.receipt.Moment;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.function.Consumer;

/** Writes a stored record: variable-length numbers, and byte strings with their lengths. */
final class Packer {
  private interface Write {
    void run() throws IOException;
  }

  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream(128);
  private final CodedOutputStream out = CodedOutputStream.newInstance(bytes, 256);

  Packer number(long value) {
    return write(() -> out.writeSInt64NoTag(value));
  }

  Packer flag(boolean value) {
    return number(value ? 1 : 0);
  }

  Packer bytes(ByteString value) {
    return write(() -> out.writeBytesNoTag(value));
  }

  Packer text(String value) {
    return write(() -> out.writeStringNoTag(value));
  }

  /** The moment, as its distance from a nearby time and its width. */
  Packer moment(Moment moment, long nearMicros) {
    long earliest = Moment.micros(moment.earliest());
    return number(earliest - nearMicros).number(Moment.micros(moment.latest()) - earliest);
  }

  <T> Packer list(Collection<T> values, Consumer<T> each) {
    number(values.size());
    values.forEach(each);
    return this;
  }

  byte[] finish() {
    write(out::flush);
    return bytes.toByteArray();
  }

  private Packer write(Write write) {
    try {
      write.run();
      return this;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
