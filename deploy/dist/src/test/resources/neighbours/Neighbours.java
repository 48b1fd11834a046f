import io.fenceline.base.Ticket;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.data.Ticketed;
import io.fenceline.export.ExportServer;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.grpc.ConnectivityState;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.springframework.boot.web.embedded.netty.NettyReactiveWebServerFactory;
import reactor.core.publisher.Mono;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.core.async.AsyncResponseTransformer;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3AsyncClient;

/** Has four users of Netty talk on loopback, in one guarded process. */
public class Neighbours {
  public static void main(String[] args) {
    try {
      talk(Path.of(args[0]));
      System.exit(0);
    } catch (Throwable failure) {
      failure.printStackTrace();
      System.exit(1);
    }
  }

  private static void talk(Path cluster) throws Exception {
    var client = FencelineClient.open(cluster.resolve("client.json"));
    var granted = client.grantBatch(List.of(Grant.of("ada", "sleep", "labs")), true).get();
    var record = Ticketed.of(Ticket.parse(granted.tickets().get(0)), "an export".getBytes());
    Guard guard = Guard.open(GuardOptions.of(cluster.resolve("run/local"), "all", "test", "me"));
    guard.awaitLease(Duration.ofMinutes(1));
    Gate.declare("code:io.netty.");
    InetAddress loopback = InetAddress.getLoopbackAddress();

    var export = ExportServer.onLoopback(guard, 0, (request, response) -> response.write(record));
    System.out.println("the SDK read " + getObject(export.port()));

    var factory = new NettyReactiveWebServerFactory(0);
    factory.setAddress(loopback);
    var spring =
        factory.getWebServer((request, response) ->
            response.writeWith(Mono.just(response.bufferFactory().wrap("a page".getBytes()))));
    spring.start();
    System.out.println("the SDK read " + getObject(spring.getPort()));

    var grpc = NettyServerBuilder.forAddress(new InetSocketAddress(loopback, 0)).build().start();
    var channel =
        NettyChannelBuilder.forAddress(grpc.getListenSockets().get(0)).usePlaintext().build();
    while (channel.getState(true) != ConnectivityState.READY) {
      Thread.sleep(10);
    }
    System.out.println("gRPC connected");
  }

  private static String getObject(int port) {
    return S3AsyncClient.builder()
        .endpointOverride(URI.create("http://127.0.0.1:" + port))
        .region(Region.US_EAST_1)
        .credentialsProvider(AnonymousCredentialsProvider.create())
        .forcePathStyle(true)
        .build()
        .getObject(get -> get.bucket("bucket").key("key"), AsyncResponseTransformer.toBytes())
        .join()
        .asUtf8String();
  }
}
