package io.fenceline.effects;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import java.net.Socket;
import java.nio.file.Path;

/**
 * A process for tests to freeze. It leaves a child running and bytes in a socket, and then rests.
 */
final class Component {
  private Component() {}

  /** Takes the host's directory, a ticket, the child's file and the peer's port. */
  public static void main(String[] args) throws Exception {
    Guard guard = Guard.open(GuardOptions.of(Path.of(args[0]), "frozen", "test", "tests"));
    guard.awaitLease(OnCluster.PATIENCE);
    Socket socket = Peer.connect(Integer.parseInt(args[3]));
    guard.run(
        Ticket.parse(args[1]),
        permit -> {
          Ticker.orphan(Path.of(args[2])).start();
          socket.getOutputStream().write(new byte[Peer.BYTES]);
        });
    System.out.println("returned");
    Thread.sleep(60_000);
    socket.close();
  }
}
