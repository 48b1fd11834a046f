package io.fenceline.acceptance;

import com.google.common.net.HostAndPort;
import io.fenceline.harness.FreePorts;
import io.fenceline.protocol.Credential;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.net.PemTrustOptions;
import java.nio.file.Path;
import java.util.function.UnaryOperator;

/** Stands in front of a node's API, and rewrites its answers to one path. */
final class Rewriter implements AutoCloseable {
  private final Vertx vertx = Vertx.vertx();
  private final HttpClient client;
  private final String path;
  private final UnaryOperator<String> change;
  final String address;

  Rewriter(Site site, String node, String path, UnaryOperator<String> change) {
    this.path = path;
    this.change = change;
    Path keys = site.file(Site.nodeFile(node)).resolveSibling("keys");
    HostAndPort api = HostAndPort.fromString(site.address(node, 2));
    client =
        vertx.createHttpClient(
            new HttpClientOptions()
                .setSsl(true)
                .setUseAlpn(true)
                .setProtocolVersion(HttpVersion.HTTP_2)
                .setTrustOptions(
                    new PemTrustOptions()
                        .addCertPath(keys.resolve(Credential.AUTHORITY_FILE).toString()))
                .setDefaultHost(api.getHost())
                .setDefaultPort(api.getPort()));
    var credential =
        new PemKeyCertOptions()
            .setCertPath(keys.resolve(Credential.CERTIFICATE_FILE).toString())
            .setKeyPath(keys.resolve(Credential.KEY_FILE).toString());
    int port =
        vertx
            .createHttpServer(
                new HttpServerOptions().setSsl(true).setUseAlpn(true).setKeyCertOptions(credential))
            .requestHandler(this::forward)
            .listen(FreePorts.one(), api.getHost())
            .await()
            .actualPort();
    address = api.getHost() + ":" + port;
  }

  private void forward(HttpServerRequest request) {
    request.pause();
    client
        .request(
            new RequestOptions()
                .setMethod(request.method())
                .setURI(request.uri())
                .setHeaders(request.headers()))
        .compose(forwarded -> forwarded.send(request).compose(reply -> answer(request, reply)))
        .onFailure(_ -> request.response().reset());
  }

  private Future<Void> answer(HttpServerRequest request, HttpClientResponse reply) {
    HttpServerResponse response = request.response().setStatusCode(reply.statusCode());
    response.headers().addAll(reply.headers()).remove("content-length");
    return request.path().equals(path)
        ? reply.body().compose(body -> response.end(change.apply(body.toString())))
        : response.send(reply);
  }

  @Override
  public void close() {
    vertx.close().await();
  }
}
