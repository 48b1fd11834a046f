package io.fenceline.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.FencelineClient;
import io.fenceline.harness.FreePorts;
import io.fenceline.protocol.Credential;
import io.vertx.core.Vertx;
import io.vertx.core.internal.logging.LoggerFactory;
import io.vertx.core.net.NetServer;
import io.vertx.core.net.NetServerOptions;
import io.vertx.core.net.PemKeyCertOptions;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Without a logging library Vert.x writes to standard error, as it does in a short command. */
@Timeout(60)
class ClientCloseTest {
  static {
    System.setProperty(
        "vertx.logger-delegate-factory-class-name", "io.vertx.core.logging.JULLogDelegateFactory");
  }

  @Test
  void closingWhileANodeHasNotYetSpokenLogsNothing(@TempDir Path directory) throws Exception {
    ClusterFiles files;
    try (Cluster cluster = new Cluster(directory, 3)) {
      files = cluster.files;
    }
    Path keys = files.config("n3").keys();
    NetServerOptions options =
        new NetServerOptions()
            .setSsl(true)
            .setUseAlpn(true)
            .setKeyCertOptions(
                new PemKeyCertOptions()
                    .setKeyPath(keys.resolve(Credential.KEY_FILE).toString())
                    .setCertPath(keys.resolve(Credential.CERTIFICATE_FILE).toString()));
    options.getSslOptions().setApplicationLayerProtocols(List.of("h2"));
    CountDownLatch greeted = new CountDownLatch(1);
    CountDownLatch closed = new CountDownLatch(1);
    Vertx vertx = Vertx.vertx();
    ByteArrayOutputStream logged = new ByteArrayOutputStream();
    StreamHandler log = new StreamHandler(logged, new SimpleFormatter());
    Logger.getLogger("").addHandler(log);
    try {
      NetServer silent =
          vertx
              .createNetServer(options)
              .connectHandler(socket ->
                  socket.handler(_ -> greeted.countDown()).closeHandler(_ -> closed.countDown()))
              .listen(FreePorts.one(), "127.0.0.1")
              .await();
      try (FencelineClient _ =
          FencelineClient.open(
              files.profile().withNodes(List.of("127.0.0.1:" + silent.actualPort())))) {
        greeted.await();
      }
      closed.await();
      LoggerFactory.getLogger(Vertx.class).warn("this would have been seen");
    } finally {
      Logger.getLogger("").removeHandler(log);
      log.close();
      vertx.close().await();
    }

    assertThat(logged.toString(UTF_8))
        .containsOnlyOnce("WARNING")
        .contains("this would have been seen");
  }
}
