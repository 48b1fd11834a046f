package io.fenceline.client;

import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A log node one millisecond away. It answers probes by itself, and a test answers the rest. */
final class FakeNode {
  final String name;

  /** Those that came while it was healthy. It refuses the others. */
  final List<Request> requests = new ArrayList<>();

  boolean leads;
  boolean healthy = true;
  boolean takesGrantGroups = true;
  List<String> withdrawn = List.of();
  int connects;
  int probes;

  private final FakeScheduler time;
  private final List<Runnable> heldBack = new ArrayList<>();
  private @Nullable Connection connection;
  private boolean down;
  private boolean silent;

  FakeNode(String name, FakeScheduler time) {
    this.name = name;
    this.time = time;
  }

  void kill() {
    down = true;
    leads = false;
    if (connection != null) {
      connection.listener.closed(connection, "it closed the connection");
    }
  }

  void restart() {
    down = false;
  }

  /** Its connections stay open, and what it would say waits for {@link #resume}. */
  void pause() {
    silent = true;
  }

  void resume() {
    silent = false;
    heldBack.forEach(this::say);
    heldBack.clear();
  }

  Request last() {
    return requests.get(requests.size() - 1);
  }

  Future<NodeConnection> connect(NodeConnection.Listener listener) {
    connects++;
    Promise<NodeConnection> opened = Promise.promise();
    say(() -> {
      if (down) {
        opened.fail(new IOException("connection refused"));
      } else {
        connection = new Connection(listener);
        opened.complete(connection);
      }
    });
    return opened.future();
  }

  private void say(Runnable reply) {
    time.schedule(
        1,
        () -> {
          if (silent) {
            heldBack.add(reply);
          } else {
            reply.run();
          }
        });
  }

  /** A request as it arrived. */
  final class Request {
    final Exchange exchange;
    final long millis = time.millis();
    private final Connection on;
    private final Runnable begun;
    private final Consumer<byte[]> reader;
    private final Promise<Void> ended = Promise.promise();
    private boolean hasBegun;

    private Request(Connection on, Exchange exchange, Runnable begun, Consumer<byte[]> reader) {
      this.on = on;
      this.exchange = exchange;
      this.begun = begun;
      this.reader = reader;
    }

    /** Sends one line, and leaves the reply open. */
    void line(Object json) {
      reply(() -> reader.accept(ApiProtocol.encode(json)));
    }

    void answer(Object json) {
      line(json);
      reply(ended::complete);
    }

    void refuse(FencelineException refusal) {
      reply(() -> ended.fail(refusal));
    }

    private void reply(Runnable part) {
      on.reply(() -> {
        begin();
        part.run();
      });
    }

    private void begin() {
      if (!hasBegun) {
        hasBegun = true;
        begun.run();
      }
    }
  }

  private final class Connection implements NodeConnection {
    private final Listener listener;
    private boolean closed;

    Connection(Listener listener) {
      this.listener = listener;
    }

    void reply(Runnable part) {
      say(() -> {
        if (!closed) {
          listener.heard();
          listener.leads(leads);
          part.run();
        }
      });
    }

    @Override
    public String certificateId() {
      return name;
    }

    @Override
    public boolean hasRoom() {
      return true;
    }

    @Override
    public boolean takesGrantGroups() {
      return takesGrantGroups;
    }

    @Override
    public void tick() {}

    @Override
    public Future<Readiness> probe() {
      probes++;
      Promise<Readiness> answer = Promise.promise();
      reply(() ->
          answer.complete(
              new Readiness(
                  name, healthy ? Readiness.HEALTHY : Readiness.CANNOT_CONFIRM, leads, withdrawn)));
      return answer.future();
    }

    @Override
    public Future<Void> send(Exchange exchange, Runnable begun, Consumer<byte[]> reader) {
      Request request = new Request(this, exchange, begun, reader);
      if (healthy) {
        requests.add(request);
      } else {
        request.refuse(Problem.Kind.UNAVAILABLE.retryAfter(20, "it has no leader"));
      }
      return request.ended.future();
    }

    @Override
    public void close() {
      closed = true;
      for (Request request : List.copyOf(requests)) {
        if (request.on.equals(this)) {
          time.execute(() -> {
            request.begin();
            request.ended.tryFail(new IOException("the connection closed"));
          });
        }
      }
    }
  }
}
