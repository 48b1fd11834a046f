package io.fenceline.history;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.fenceline.receipt.Moment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Reads what a {@link Packer} wrote. */
final class Unpacker {
  private interface Read<T> {
    T run() throws IOException;
  }

  private final CodedInputStream in;
  private final int length;

  Unpacker(byte[] record) {
    in = CodedInputStream.newInstance(record);
    length = record.length;
  }

  boolean isAtEnd() {
    return read(in::isAtEnd);
  }

  long number() {
    return read(in::readSInt64);
  }

  int integer() {
    return (int) number();
  }

  boolean flag() {
    return number() != 0;
  }

  ByteString bytes() {
    return read(in::readBytes);
  }

  String text() {
    return read(in::readStringRequireUtf8);
  }

  Moment moment(long nearMicros) {
    long earliest = nearMicros + number();
    return Moment.ofMicros(earliest, earliest + number());
  }

  <T> List<T> list(Supplier<T> each) {
    long size = number();
    if (size < 0 || size > length) {
      throw new HistoryException("the history is damaged: a record cannot hold " + size + " items");
    }
    List<T> values = new ArrayList<>((int) size);
    while (values.size() < size) {
      values.add(each.get());
    }
    return values;
  }

  private static <T> T read(Read<T> read) {
    try {
      return read.run();
    } catch (IOException e) {
      throw new HistoryException("the history is damaged", e);
    }
  }
}
