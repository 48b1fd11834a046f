package io.fenceline.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;

/** An HTTP/1.1 caller that writes what it is told to, and reads only when it is told to. */
final class RawCaller implements AutoCloseable {
  private final Socket socket;
  private final String token;
  private final BufferedReader in;

  RawCaller(Http http) throws IOException {
    socket = http.socket();
    // Closing would otherwise wait for a write that is stuck.
    socket.setSoLinger(true, 0);
    token = http.token();
    in = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
  }

  static RawCaller stream(Http http) throws IOException {
    return new RawCaller(http).head("POST /v1/calls?wait=10s", "transfer-encoding: chunked");
  }

  RawCaller head(String methodAndUri, String header) throws IOException {
    return write(
        "%s HTTP/1.1\r\nhost: x\r\nauthorization: Bearer %s\r\n%s\r\n\r\n"
            .formatted(methodAndUri, token, header));
  }

  RawCaller chunk(String ascii) throws IOException {
    return write("%x\r\n%s\r\n".formatted(ascii.length(), ascii));
  }

  RawCaller write(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return this;
  }

  /** Passes over other lines. */
  String lineStarting(String prefix) throws IOException {
    for (String line; (line = in.readLine()) != null; ) {
      if (line.startsWith(prefix)) {
        return line;
      }
    }
    throw new EOFException("closed before a line that starts with " + prefix);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
