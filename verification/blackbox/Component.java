import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * A guarded process that does what the recorder's sink tells it to; recorder/sink.py has the
 * dialogue. Arguments: the host directory, a name, the sink's host and its port.
 */
public final class Component {
  private static final int THREADS = 2;
  private static final long STEP_NANOS = 5_000_000;
  private static final long REST_NANOS = 40_000_000;
  private static final EffectOptions DEAF = EffectOptions.DEFAULT.withAbort(() -> {});

  private final Guard guard;
  private final Socket socket;
  private final BufferedReader replies;

  private Component(Guard guard, Socket socket) throws IOException {
    this.guard = guard;
    this.socket = socket;
    socket.setTcpNoDelay(true);
    replies =
        new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8));
  }

  public static void main(String[] args) throws IOException {
    // The sink takes a closed connection for the end of the process, so make that true.
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          failure.printStackTrace();
          Runtime.getRuntime().halt(1);
        });
    String name = args[1] + "-" + ProcessHandle.current().pid() + "-" + Long.toHexString(System.nanoTime());
    var sink = new InetSocketAddress(args[2], Integer.parseInt(args[3]));
    // An abort would otherwise close the socket to the sink, and no effect would test the deadline.
    var options = GuardOptions.of(Path.of(args[0]), name, "audit", "audit").withoutInterception();
    Guard guard = Guard.open(options);
    for (int i = 0; i < THREADS; i++) {
      Component worker = new Component(guard, connect(sink));
      new Thread(() -> worker.work(name)).start();
    }
  }

  private static Socket connect(InetSocketAddress sink) throws IOException {
    while (true) {
      try {
        return new Socket(sink.getAddress(), sink.getPort());
      } catch (ConnectException notYet) {
        LockSupport.parkNanos(REST_NANOS);
      }
    }
  }

  private void work(String name) {
    try {
      tell("hello " + name);
      while (true) {
        String[] job = ask("job").split(" ");
        try {
          if (job[0].equals("sweep")) {
            sweep(job[1].split(","));
          } else {
            perform(job[0], Ticket.parse(job[1]), Integer.parseInt(job[2]));
          }
        } catch (Refused refused) {
          tell("refused " + refused.reason());
        } catch (IllegalArgumentException e) {
          if (!guard.isForeign(Ticket.parse(job[1]))) {
            throw e;
          }
          tell("refused FOREIGN");
        }
        LockSupport.parkNanos(REST_NANOS);
      }
    } catch (IOException e) {
      throw new IllegalStateException("the sink has gone", e);
    }
  }

  private void perform(String kind, Ticket ticket, int millis) throws IOException, Refused {
    switch (kind) {
      case "polite", "deaf" ->
          guard.<IOException>run(ticket, DEAF, permit -> stream(permit, millis, kind));
      case "commit", "abandon" -> commit(ticket, millis, kind.equals("abandon"));
      default -> throw new IllegalArgumentException("unknown job " + kind);
    }
  }

  private void sweep(String[] tickets) throws IOException {
    String stamp = ask("stamp");
    var outcomes = new StringBuilder();
    for (String ticket : tickets) {
      try {
        guard.<IOException>run(Ticket.parse(ticket), DEAF, permit -> outcomes.append('E'));
      } catch (Refused refused) {
        outcomes.append(refused.reason().name().charAt(0));
        if (refused.reason() != Refused.Reason.REVOKED) {
          break;
        }
      }
    }
    tell("swept " + stamp + " " + outcomes);
  }

  /** Each stamp is echoed inside the permit, which proves that it was open after that moment. */
  private void stream(Permit permit, int millis, String kind) throws IOException, Refused {
    long end = System.nanoTime() + millis * 1_000_000L;
    do {
      tell("echo " + ask("stamp"));
      if (kind.equals("polite")) {
        permit.check();
      }
      LockSupport.parkNanos(STEP_NANOS);
    } while (System.nanoTime() - end < 0);
    tell("echo " + ask("stamp"));
  }

  private void commit(Ticket ticket, int limitMillis, boolean abandon) throws IOException, Refused {
    ask("arm " + limitMillis);
    var options =
        EffectOptions.receiverEnforced(Duration.ofMillis(limitMillis)).withAbort(() -> {});
    try (Permit permit = guard.begin(ticket, options)) {
      if (abandon) {
        tell("commit-late");
        permit.outcomeUnknown();
      } else {
        ask("commit");
      }
    }
  }

  private void tell(String line) throws IOException {
    socket.getOutputStream().write((line + "\n").getBytes(StandardCharsets.UTF_8));
  }

  private String ask(String line) throws IOException {
    tell(line);
    String reply = replies.readLine();
    if (reply == null) {
      throw new IOException("end of stream");
    }
    return reply;
  }
}
