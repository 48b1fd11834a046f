package io.fenceline.api;

import static io.fenceline.api.http.ApiLimits.EVENT_LOOPS;
import static io.fenceline.api.http.ApiLimits.STREAM_WINDOW_BYTES;

import io.fenceline.api.endpoint.AdminEndpoints;
import io.fenceline.api.endpoint.AffectedEndpoint;
import io.fenceline.api.endpoint.AuditEndpoints;
import io.fenceline.api.endpoint.BundleEndpoints;
import io.fenceline.api.endpoint.Confinement;
import io.fenceline.api.endpoint.ConsentRecordEndpoints;
import io.fenceline.api.endpoint.Cosigning;
import io.fenceline.api.endpoint.CredentialEndpoints;
import io.fenceline.api.endpoint.DeclarationEndpoints;
import io.fenceline.api.endpoint.ErasureEndpoints;
import io.fenceline.api.endpoint.GrantEndpoints;
import io.fenceline.api.endpoint.HistoryReader;
import io.fenceline.api.endpoint.HoldEndpoints;
import io.fenceline.api.endpoint.LogClient;
import io.fenceline.api.endpoint.MonitorEndpoints;
import io.fenceline.api.endpoint.ReceiptEndpoints;
import io.fenceline.api.endpoint.RecoveryEndpoints;
import io.fenceline.api.endpoint.RestoreEndpoints;
import io.fenceline.api.endpoint.RevokeEndpoints;
import io.fenceline.api.endpoint.RevokeGroupEndpoint;
import io.fenceline.api.endpoint.RollCallEndpoints;
import io.fenceline.api.endpoint.SearchEndpoints;
import io.fenceline.api.endpoint.SetAsideEndpoints;
import io.fenceline.api.endpoint.StaticFiles;
import io.fenceline.api.endpoint.WatchEndpoint;
import io.fenceline.api.http.Access;
import io.fenceline.api.http.AccessLog;
import io.fenceline.api.http.Admission;
import io.fenceline.api.http.ApiLimits;
import io.fenceline.api.http.ApiMeters;
import io.fenceline.api.http.CredentialReport;
import io.fenceline.api.http.Dispatcher;
import io.fenceline.api.http.Endpoint;
import io.fenceline.api.http.Listener;
import io.fenceline.api.http.StampedTls;
import io.fenceline.api.http.StreamEndpoint;
import io.fenceline.api.signin.IssuerEndpoints;
import io.fenceline.api.signin.SignInEndpoints;
import io.fenceline.api.signin.TrustedIssuers;
import io.fenceline.base.Addresses;
import io.fenceline.client.ApiProtocol;
import io.fenceline.history.History;
import io.fenceline.log.CredentialRecords;
import io.fenceline.log.Service;
import io.fenceline.log.share.FairPool;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpServerOptions;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A node's HTTPS API: its threads, its listeners and its endpoints. */
final class HttpApi implements AutoCloseable {
  private static final int CORES = Runtime.getRuntime().availableProcessors();

  /**
   * A caller that resets more streams than this is disconnected. Some callers reset each upload
   * that is refused, and under overload the library's 7 a second would cost them the answers to
   * those that were accepted.
   */
  private static final int MAX_RESETS_PER_SECOND = 500;

  private static final int CONNECTION_WINDOW_BYTES = 2 << 20;

  private final Vertx vertx =
      Vertx.vertx(
          new VertxOptions()
              .setEventLoopPoolSize(EVENT_LOOPS)
              .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)));
  private final List<FairPool> pools = new ArrayList<>();
  private final ScheduledExecutorService certificateTimer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("api-certificate").daemon().factory());

  /** A thread for each, since an issuer may hang. Admission bounds them. */
  private final ExecutorService issuerCalls = Executors.newVirtualThreadPerTaskExecutor();

  private final TrustedIssuers issuers;
  private final Dispatcher dispatcher;

  private HttpApi(
      String node,
      NodeKeys keys,
      Service service,
      CredentialRecords records,
      History history,
      PrometheusMeterRegistry registry,
      ApiLimits limits) {
    Admission admission = new Admission(limits);
    ApiMeters meters = new ApiMeters(registry, service, history, admission);
    CredentialReport credentials = new CredentialReport(service, records);
    Gauge.builder(
            "fenceline.credentials.in.trouble", () -> credentials.list(List.of(node)).inTrouble())
        .register(registry);
    LogClient log =
        new LogClient(service, new Confinement(service, history, pool("confinement", 1)));
    HistoryReader receipts = new HistoryReader(log, history, pool("receipts", 2));
    // Each kind of slow read has its own threads, so that none holds up a revoke's reply or a
    // proof.
    HistoryReader replies = new HistoryReader(log, history, pool("replies", 2));
    Executor queries = pool("queries", 2);
    Executor administration = pool("administration", 2);
    Cosigning cosigning = new Cosigning(service, keys, history, pool("checkpoints", 1));
    issuers =
        new TrustedIssuers(
            service, CredentialRecords.authorityOf(keys.credential()), keys.tokens());
    var grants = new GrantEndpoints(log, pool("grant-batches", Math.clamp(CORES / 2, 1, 4)));
    List<Endpoint> plain =
        Stream.of(
                new RevokeEndpoints(log, replies, pool("revoke-batches", 2), meters).all(),
                new HoldEndpoints(log, replies, queries).all(),
                new MonitorEndpoints(
                        node, service, history, credentials, meters, pool("monitor", 1))
                    .all(),
                grants.all(),
                new ReceiptEndpoints(receipts, cosigning, queries).all(),
                new RollCallEndpoints(receipts, cosigning, queries).all(),
                new SearchEndpoints(receipts, pool("searches", 2)).all(),
                new AuditEndpoints(receipts, keys, cosigning, queries).all(),
                new BundleEndpoints(receipts, cosigning, pool("bundles", 1)).all(),
                new AffectedEndpoint(receipts, cosigning, pool("lists", 2), pool("lists-ahead", 1))
                    .all(),
                new ConsentRecordEndpoints(log, pool("consent-records", 1)).all(),
                new DeclarationEndpoints(log, administration).all(),
                new ErasureEndpoints(receipts, cosigning, pool("erasures", 1)).all(),
                new AdminEndpoints(node, keys.signer(), log, receipts).all(),
                new SetAsideEndpoints(log, receipts, records, administration).all(),
                new RestoreEndpoints(receipts).all(),
                new RecoveryEndpoints(log, pool("recovery", 2)).all(),
                new CredentialEndpoints(log, keys, records, issuers, administration).all(),
                new IssuerEndpoints(log, issuers, issuerCalls).all(),
                new SignInEndpoints(log, issuers, keys.tokens(), records, issuerCalls).all(),
                StaticFiles.all())
            .flatMap(List::stream)
            .toList();
    Access access = new Access(keys.tokens(), service, credentials, new AccessLog());
    var groups = new RevokeGroupEndpoint(log, replies, access, meters);
    Map<String, Endpoint> byWord =
        Map.of(
            ApiProtocol.CALL_REVOKES, groups.endpoint(),
            ApiProtocol.CALL_RECEIPTS, groups.waits(),
            ApiProtocol.CALL_GRANTS, grants.groups(),
            ApiProtocol.CALL_LOOKUPS, grants.lookupGroups());
    Endpoint calls = new StreamEndpoint(plain, byWord, access, meters).endpoint();
    Endpoint watch =
        new WatchEndpoint(history, access, pool("watch", 1), pool("watch-old", 1)).endpoint();
    List<Endpoint> endpoints = Stream.concat(Stream.of(calls, watch), plain.stream()).toList();
    dispatcher = new Dispatcher(endpoints, access, admission, meters);
  }

  static HttpApi start(
      ServerConfig config,
      NodeKeys keys,
      Service service,
      History history,
      PrometheusMeterRegistry registry,
      ApiLimits limits)
      throws IOException {
    CredentialRecords records = new CredentialRecords(service, keys.credential());
    OwnCertificate certificate = new OwnCertificate(config, keys.credential(), records);
    // The JDK's ciphers are slow until the optimising compiler has got round to them.
    StampedTls tls = new StampedTls(history::position);
    HttpServerOptions options = options(config).setSslEngineOptions(tls);
    HttpApi api = new HttpApi(config.name(), keys, service, records, history, registry, limits);
    try {
      api.vertx
          .deployVerticle(
              () -> new Listener(options, tls, certificate::forTls, api.dispatcher, limits),
              new DeploymentOptions().setInstances(EVENT_LOOPS))
          .toCompletionStage()
          .toCompletableFuture()
          .join();
      var _ =
          api.certificateTimer.scheduleWithFixedDelay(
              certificate::refresh, 0, 500, TimeUnit.MILLISECONDS);

      return api;
    } catch (CompletionException e) {
      api.close();
      throw new IOException(
          "cannot serve the API on " + config.apiListen() + ": " + e.getCause(), e);
    }
  }

  List<Endpoint> endpoints() {
    return dispatcher.endpoints();
  }

  @Override
  public void close() {
    // The listeners go first, or a connection could be accepted onto a loop that has stopped.
    List.copyOf(vertx.deploymentIDs()).forEach(id -> vertx.undeploy(id).await());
    vertx.close().await();
    certificateTimer.close();
    issuerCalls.shutdownNow();
    issuers.close();

    pools.forEach(FairPool::close);
  }

  /** One token gets so many threads. Admission bounds the queue. */
  private Executor pool(String name, int threads) {
    pools.add(new FairPool("api-" + name, threads));
    return pools.getLast();
  }

  private static HttpServerOptions options(ServerConfig config) {
    InetSocketAddress address = Addresses.resolve(config.apiListen());
    return new HttpServerOptions()
        .setHost(address.getAddress().getHostAddress())
        .setPort(address.getPort())
        .setSsl(true)
        .setEnabledSecureTransportProtocols(Set.of("TLSv1.3"))
        .setSslHandshakeTimeout(5)
        .setUseAlpn(true)
        .setHttp2RstFloodMaxRstFramePerWindow(MAX_RESETS_PER_SECOND)
        .setHttp2RstFloodWindowDuration(1)
        .setInitialSettings(
            new Http2Settings()
                .setMaxConcurrentStreams(ApiProtocol.MAX_STREAMS)
                .setInitialWindowSize(STREAM_WINDOW_BYTES))
        .setHttp2ConnectionWindowSize(CONNECTION_WINDOW_BYTES);
  }
}
