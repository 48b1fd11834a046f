package io.fenceline.testkit;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** An HTTP client that asks for an export and then leaves it in the sockets' buffers. */
public final class SlowReader implements AutoCloseable {
  private static final int PATIENCE_MILLIS = 30_000;
  private static final int QUIET_MILLIS = 500;
  private static final Pattern WINDOW = Pattern.compile("snd_wnd:(\\d+)");

  /** An export leaves the last 16 KiB of a window unused, and a little for its framing. */
  private static final int UNUSED_WINDOW_BYTES = 20_000;

  private final Socket socket;

  /** Sends the request, and returns once the response has stopped arriving for lack of room. */
  public SlowReader(int port, String path) throws IOException, InterruptedException {
    this(port, path, null);
  }

  /** The same over TLS. Bytes are then counted as they are on the wire. */
  public SlowReader(int port, String path, @Nullable SSLContext tls)
      throws IOException, InterruptedException {
    this(ask(port, path, tls));
    awaitFull(socket);
  }

  private SlowReader(Socket socket) {
    this.socket = socket;
  }

  /** For a response that is too short to fill the reader. It returns once that has begun. */
  public static SlowReader withRoomLeft(int port, String path) throws IOException {
    return new SlowReader(ask(port, path, null));
  }

  private static Socket ask(int port, String path, @Nullable SSLContext tls) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(PATIENCE_MILLIS);
    Socket speaker =
        tls == null
            ? socket
            : tls.getSocketFactory().createSocket(socket, "localhost", port, false);
    String request = "GET " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n";
    speaker.getOutputStream().write(request.getBytes(US_ASCII));
    speaker.getInputStream().read();
    return socket;
  }

  /**
   * Waits until bytes have stopped arriving for lack of room, and returns how many are unread.
   * Silence alone does not show that, since the sender may be slow. It needs iproute2's {@code ss}.
   */
  public static int awaitFull(Socket socket) throws IOException, InterruptedException {
    for (int waited = 0; waited < PATIENCE_MILLIS; waited += QUIET_MILLIS) {
      int before = socket.getInputStream().available();
      Thread.sleep(QUIET_MILLIS);
      if (before > 0 && senderSeesNoRoom(socket) && socket.getInputStream().available() == before) {
        return before;
      }
    }
    throw new IOException("the response did not fill its reader: " + sendersEnd(socket));
  }

  private static boolean senderSeesNoRoom(Socket socket) throws IOException {
    String end = sendersEnd(socket);
    // A window of 0 is not shown, and nor is a connection that has been reset.
    Matcher window = WINDOW.matcher(end);
    return !window.find()
        || (Integer.parseInt(window.group(1)) < UNUSED_WINDOW_BYTES && !end.contains("notsent:"));
  }

  private static String sendersEnd(Socket socket) throws IOException {
    String filter = "sport = :" + socket.getPort() + " and dport = :" + socket.getLocalPort();
    try (var shown = new ProcessBuilder("ss", "-Htni", filter).start().getInputStream()) {
      return new String(shown.readAllBytes(), US_ASCII);
    }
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
