package io.fenceline.testkit;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** An HTTP client that asks for an export and then leaves it in the sockets' buffers. */
public final class SlowReader implements AutoCloseable {
  private final Socket socket;

  /** Sends the request, and returns once the response has stopped arriving for lack of room. */
  public SlowReader(int port, String path) throws IOException, InterruptedException {
    this(port, path, null);
  }

  /** The same over TLS. Bytes are then counted as they are on the wire. */
  public SlowReader(int port, String path, @Nullable SSLContext tls)
      throws IOException, InterruptedException {
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(30_000);
    Socket speaker =
        tls == null
            ? socket
            : tls.getSocketFactory().createSocket(socket, "localhost", port, false);
    String request = "GET " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n";
    speaker.getOutputStream().write(request.getBytes(US_ASCII));
    speaker.getInputStream().read();
    awaitFull(socket);
  }

  /** Waits until bytes have stopped arriving, and returns how many are unread. */
  public static int awaitFull(Socket socket) throws IOException, InterruptedException {
    int before;
    do {
      before = socket.getInputStream().available();
      Thread.sleep(500);
    } while (before == 0 || socket.getInputStream().available() != before);
    return before;
  }

  /** The bytes that have reached this reader's kernel and are unread. */
  public int held() throws IOException {
    return socket.getInputStream().available();
  }

  /** Reads that many bytes, or fewer if the connection ends, and returns how many it read. */
  public int read(int bytes) throws IOException {
    return socket.getInputStream().readNBytes(bytes).length;
  }

  /**
   * Reads all that it can still get, and returns how much that was.
   *
   * @throws IOException unless the connection ends with a reset
   */
  public long readUntilReset() throws IOException {
    byte[] buffer = new byte[65_536];
    long total = 0;
    try {
      for (int length = 0; length >= 0; length = socket.getInputStream().read(buffer)) {
        total += length;
      }
    } catch (SocketException reset) {
      return total;
    }
    throw new IOException("the connection ended in good order after " + total + " more bytes");
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
