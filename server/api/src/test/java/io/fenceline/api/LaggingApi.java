package io.fenceline.api;

import io.fenceline.api.http.ApiLimits;
import io.fenceline.harness.FreePorts;
import io.fenceline.log.LogNode;
import io.fenceline.log.Service;
import io.fenceline.log.ledger.Requests;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.Reply;
import io.fenceline.protocol.pb.Request;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A second API in front of a real leader. It stands for a follower that has stopped applying, and
 * it notes each change that gets through.
 */
final class LaggingApi implements AutoCloseable {
  private static final Set<String> WORK = Set.of("addNode", "removeNode", "backUp", "compact");

  final Http http;
  final List<String> changes = new CopyOnWriteArrayList<>();

  /** Runs before each request that it passes to the leader. */
  volatile Consumer<Request> beforeSubmit = _ -> {};

  private final LogNode leader;
  private final HttpApi api;
  private volatile @Nullable Map<String, String> stale;

  LaggingApi(Cluster cluster, String node) throws IOException, GeneralSecurityException {
    leader = (LogNode) cluster.servers.get(node).service();
    ServerConfig real = cluster.files.config(node);
    String address = "127.0.0.1:" + FreePorts.one();
    Path file = cluster.files.nodeDirectory(node).resolve("lagging.json");
    Files.writeString(
        file, Files.readString(cluster.files.configFile(node)).replace(real.apiListen(), address));
    Service service =
        (Service)
            Proxy.newProxyInstance(
                Service.class.getClassLoader(),
                new Class<?>[] {Service.class},
                (_, method, arguments) -> pass(method, arguments));
    api =
        HttpApi.start(
            ServerConfig.read(file),
            NodeKeys.read(real.keys()),
            service,
            leader.history(),
            new PrometheusMeterRegistry(PrometheusConfig.DEFAULT),
            ApiLimits.DEFAULT);
    Http direct = Http.to(cluster.files, node, HttpClient.Version.HTTP_1_1);
    http = new Http(direct.client(), address, direct.token(), direct.contract());
  }

  /** It sees no later setting until it is asked to catch up. */
  void lag() {
    stale = Map.copyOf(leader.settings());
  }

  void catchUp() {
    stale = null;
  }

  private Object pass(Method method, Object[] arguments) throws ReflectiveOperationException {
    Map<String, String> seen = stale;
    if (method.getName().equals("settings") && seen != null) {
      return seen;
    } else if (method.getName().equals("catchUp")) {
      catchUp();
    } else if (method.getName().equals("submit")) {
      beforeSubmit.accept((Request) arguments[0]);
    } else if (WORK.contains(method.getName())) {
      changes.add(method.getName());
    }
    Object result = method.invoke(leader, arguments);
    return result instanceof CompletableFuture<?> future
        ? future.whenComplete((answer, _) -> note(answer, arguments))
        : result;
  }

  private void note(Object outcome, Object[] arguments) {
    if (outcome instanceof Answer answer && !answer.hasRejection()) {
      Request request = (Request) arguments[0];
      // A node keeps its records of credentials by itself, as no caller.
      if (!Requests.isRead(request) && !arguments[1].equals("")) {
        changes.add(request.toString());
      }
    } else if (outcome instanceof Reply reply
        && reply.getRejection().getKind() != Rejection.Kind.KIND_WITHDRAWN) {
      changes.add("the time was judged");
    }
  }

  @Override
  public void close() {
    api.close();
  }
}
