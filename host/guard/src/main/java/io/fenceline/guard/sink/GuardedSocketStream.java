package io.fenceline.guard.sink;

import static java.util.Objects.requireNonNullElse;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.gate.Losses;
import io.fenceline.guard.internal.gate.WriteGate;
import io.fenceline.guard.internal.intercept.Layers;
import io.fenceline.guard.internal.intercept.SocketHooks;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A socket's output, plain or TLS, whose bytes stay under the current permit's tickets until the
 * peer has acknowledged them. A refusal is the cause of an {@code IOException}, which {@code
 * Guard.run} unwraps.
 */
public final class GuardedSocketStream extends OutputStream {
  private final Socket socket;
  private final OutputStream out;
  private final TcpSocket connection;
  private final SocketSink sink;

  /** The socket must be connected. */
  public GuardedSocketStream(Socket socket) throws IOException {
    this.socket = socket;
    out = socket.getOutputStream();
    connection = TcpSocket.find(socket.getLocalSocketAddress(), socket.getRemoteSocketAddress());
    sink = new SocketSink(connection);
  }

  @Override
  public void write(int b) throws IOException {
    write(new byte[] {(byte) b});
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    if (WriteGate.isExemptAlone()
        || SocketHooks.followsBuffersOf(socket)
        || Layers.isHeld(socket)) {
      // A refusal beneath a buffer would lose other jobs' bytes too, so the hooks hold this write.
      try {
        send(bytes, offset, length);
        return;
      } catch (IOException failure) {
        throw Losses.recordIfPrinting(failure);
      }
    }
    Permit permit = Sinks.currentPermit("a guarded socket");
    List<Ticket> tickets = WriteGate.ticketsOfSink("a guarded socket");
    try (Permit.Scope writing = sink.writing(permit.guard(), tickets)) {
      send(bytes, offset, length);
    } catch (Refused refused) {
      if (sink.abortedBy() == null && Layers.isBeneathEffectsStream()) {
        // The hooks hold it under the effect's own permit, as they would on a plain socket.
        out.write(bytes, offset, length);
        return;
      }
      IOException failure = explain(Sinks.asIo(refused), tickets);
      // After a reset for another's sake, the job may go on with a new connection.
      throw failure.getCause() != null ? Losses.record(failure) : Losses.recordIfPrinting(failure);
    } catch (IOException failure) {
      throw Losses.recordIfPrinting(explain(failure, tickets));
    }
  }

  private void send(byte[] bytes, int offset, int length) throws IOException {
    try (Permit.Scope covered = Permit.outside()) {
      out.write(bytes, offset, length);
    }
  }

  private IOException explain(IOException failure, List<Ticket> tickets) {
    try {
      sink.requireUnreset(tickets);
      return failure;
    } catch (IOException reset) {
      return reset;
    }
  }

  /**
   * Waits until the peer has everything, then closes the socket.
   *
   * @throws IOException if the connection ended before the peer had everything
   */
  @Override
  public void close() throws IOException {
    try (socket;
        sink) {
      IOException failure = drain();
      failure = failure == null ? closeAfterHeldBytes() : failure;
      if (failure != null) {
        throw Losses.recordIfPrinting(failure);
      }
    }
  }

  /** The socket's own {@code close} waits for the bytes that the hooks hold. */
  private @Nullable IOException closeAfterHeldBytes() throws IOException {
    if (connection.descriptor() < 0) {
      return null;
    }
    long endOffset = connection.leastEndOffset();
    socket.close();
    return connection.hasEnded() && connection.acknowledgedBytes() < endOffset
        ? new IOException(SocketSink.ENDED_EARLY)
        : null;
  }

  private @Nullable IOException drain() throws IOException {
    try {
      sink.drain();
      return sink.loss();
    } catch (Refused reset) {
      Permit permit = Permit.current();
      IOException own = Sinks.asIo(reset);
      return requireNonNullElse(sink.loss(), permit == null ? own : explain(own, permit.tickets()));
    }
  }
}
