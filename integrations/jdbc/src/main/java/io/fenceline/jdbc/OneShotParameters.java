package io.fenceline.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.io.StringWriter;
import java.nio.ByteBuffer;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.ByteStreamWriter;
import org.postgresql.util.PSQLState;

/** The parameters that the driver would read as it sends, which a second run could not repeat. */
final class OneShotParameters {
  private static final Set<Integer> TEXT = Set.of(Types.CHAR, Types.VARCHAR, Types.LONGVARCHAR);

  private OneShotParameters() {}

  /** Makes a setter's call with a copy of its value, or says that the driver makes one itself. */
  static boolean setCopy(PreparedStatement driver, String setter, Object[] arguments)
      throws SQLException {
    if (!(arguments[0] instanceof Integer index)) {
      return false;
    }
    Object value = arguments[1];
    Number third = arguments.length > 2 && arguments[2] instanceof Number number ? number : null;
    try {
      if (value instanceof ByteStreamWriter writer) {
        driver.setBytes(index, bytesOf(writer));
      } else if (value instanceof InputStream stream && setter.equals("setBinaryStream")) {
        driver.setBytes(index, bytesOf(stream, third));
      } else if (value instanceof InputStream stream && setter.equals("setObject")) {
        if (third != null && TEXT.contains(third.intValue())) {
          driver.setString(
              index, UTF_8.newDecoder().decode(ByteBuffer.wrap(stream.readAllBytes())).toString());
        } else if (third != null && third.intValue() == Types.BLOB) {
          return false;
        } else {
          driver.setBytes(index, stream.readAllBytes());
        }
      } else if (value instanceof Reader reader
          && setter.equals("setCharacterStream")
          && third == null) {
        var text = new StringWriter();
        reader.transferTo(text);
        driver.setString(index, text.toString());
      } else {
        return false;
      }
      return true;
    } catch (IOException failure) {
      throw new SQLException(
          "reading parameter " + index + " failed", PSQLState.IO_ERROR.getState(), failure);
    }
  }

  private static byte[] bytesOf(InputStream stream, @Nullable Number length) throws IOException {
    int limit = length == null ? Integer.MAX_VALUE : Math.toIntExact(length.longValue());
    byte[] bytes = stream.readNBytes(limit);
    if (length != null && bytes.length < limit) {
      throw new EOFException("the stream is shorter than its stated length");
    }
    return bytes;
  }

  /** As the driver does, it fills what the writer leaves of its length with zeros. */
  private static byte[] bytesOf(ByteStreamWriter writer) throws IOException {
    int length = writer.getLength();
    var bytes = new ByteArrayOutputStream(length);
    writer.writeTo(() -> bytes);
    if (bytes.size() > length) {
      throw new IOException("the writer gave more than its stated length");
    }
    return Arrays.copyOf(bytes.toByteArray(), length);
  }
}
