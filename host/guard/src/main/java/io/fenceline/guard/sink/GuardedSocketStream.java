package io.fenceline.guard.sink;

import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;

/**
 * A socket's output, plain or TLS, whose bytes stay under the current permit's tickets until the
 * peer has acknowledged them. A refusal is the cause of an {@code IOException}, which {@code
 * Guard.run} unwraps.
 */
public final class GuardedSocketStream extends OutputStream {
  private final Socket socket;
  private final OutputStream out;
  private final SocketSink sink;

  /** The socket must be connected. */
  public GuardedSocketStream(Socket socket) throws IOException {
    this.socket = socket;
    out = socket.getOutputStream();
    sink =
        new SocketSink(
            TcpSocket.find(socket.getLocalSocketAddress(), socket.getRemoteSocketAddress()));
  }

  @Override
  public void write(int b) throws IOException {
    write(new byte[] {(byte) b});
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    Permit permit = Sinks.currentPermit("a guarded socket");
    try (Permit.Scope writing = sink.writing(permit.guard(), permit.tickets());
        Permit.Scope covered = Permit.outside()) {
      out.write(bytes, offset, length);
    } catch (Refused refused) {
      throw Sinks.asIo(refused);
    } catch (IOException failure) {
      Refused abort = sink.abortedBy();
      throw abort == null ? failure : Sinks.asIo(abort);
    }
  }

  /** Waits until the peer has everything, then closes the socket. */
  @Override
  public void close() throws IOException {
    try (socket;
        sink) {
      sink.drain();
    } catch (Refused refused) {
      throw Sinks.asIo(refused);
    }
  }
}
