package io.fenceline.raft.jraft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.util.Endpoint;
import io.fenceline.raft.group.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The library's view of {@link Outbound}. */
final class RaftClient implements RpcClient {
  /** The library makes its client itself, and the options are all that it passes on. */
  static class Options extends NodeOptions {
    private final Outbound outbound;

    Options(Outbound outbound) {
      this.outbound = outbound;
    }
  }

  private static final ScopedValue<List<Runnable>> HELD_BACK = ScopedValue.newInstance();

  private final Map<Endpoint, AppendWindow> windows = new ConcurrentHashMap<>();
  private @Nullable Outbound outbound;

  /** Runs a call into the library, and only then sends what it asked for on this thread. */
  static void sendingAfter(Runnable call) {
    List<Runnable> sends = new ArrayList<>();
    try {
      ScopedValue.where(HELD_BACK, sends).run(call);
    } finally {
      sends.forEach(Runnable::run);
    }
  }

  @Override
  public boolean init(RpcOptions options) {
    outbound = ((Options) options).outbound;
    return true;
  }

  @Override
  public boolean checkConnection(Endpoint endpoint) {
    return Objects.requireNonNull(outbound).isConnected(Member.of(endpoint));
  }

  @Override
  public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
    return checkConnection(endpoint);
  }

  /** Only used to ping a node that is not connected, with locks held, so it fails at once. */
  @Override
  public Object invokeSync(Endpoint to, Object request, InvokeContext context, long timeoutMillis) {
    return ErrorResponse.newBuilder().setErrorCode(RaftError.EHOSTDOWN.getNumber()).build();
  }

  @Override
  public void invokeAsync(
      Endpoint to,
      Object request,
      InvokeContext context,
      InvokeCallback callback,
      long timeoutMillis) {
    InvokeCallback counted =
        request instanceof AppendEntriesRequest append && append.getEntriesCount() > 0
            ? windows.computeIfAbsent(to, _ -> new AppendWindow()).sending(append, callback)
            : callback;
    Runnable send =
        () -> Objects.requireNonNull(outbound).call(Member.of(to), request, counted, timeoutMillis);
    if (HELD_BACK.isBound()) {
      HELD_BACK.get().add(send);
    } else {
      send.run();
    }
  }

  @Override
  public void closeConnection(Endpoint endpoint) {
    // Peers opens and closes all links.
  }

  @Override
  public void registerConnectEventListener(ReplicatorGroup replicators) {
    // The leader retries unconnected followers on its own timer.
  }

  @Override
  public void shutdown() {
    // The links outlive the library, to carry its last messages.
  }
}
