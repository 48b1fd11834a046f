package io.fenceline.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import io.fenceline.harness.Trusting;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import javax.net.ssl.SSLContext;

/** HTTP/1.1 written by hand to one node, for requests that the client would not send. */
record Sockets(SSLContext tls, HostAndPort node, String token) {
  /** The status of a request whose connection was closed before any reply. */
  static final int CUT_OFF = 0;

  static Sockets to(String address, Path authority, String token)
      throws IOException, GeneralSecurityException {
    return new Sockets(Trusting.only(authority), HostAndPort.fromString(address), token);
  }

  Socket open() throws IOException {
    Socket socket = tls.getSocketFactory().createSocket(node.getHost(), node.getPort());
    socket.setSoTimeout((int) Site.PATIENCE.toMillis());
    // Closing would otherwise wait for a write that is stuck.
    socket.setSoLinger(true, 0);
    return socket;
  }

  String head(String methodAndUri, String header) {
    return "%s HTTP/1.1\r\nhost: x\r\nauthorization: Bearer %s\r\n%s\r\n\r\n"
        .formatted(methodAndUri, token, header);
  }

  static void write(Socket socket, String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(UTF_8));
  }

  static BufferedReader lines(Socket socket) throws IOException {
    return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
  }

  /** Sends an ASCII body, and returns the reply's status. */
  int status(String methodAndUri, String body) {
    try (Socket socket = open()) {
      write(socket, head(methodAndUri, "content-length: " + body.length()));
      write(socket, body);
      String line = lines(socket).readLine();
      return line == null ? CUT_OFF : Integer.parseInt(line.substring(9, 12));
    } catch (IOException closed) {
      return CUT_OFF;
    }
  }
}
