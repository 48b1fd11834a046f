import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.core.async.AsyncResponseTransformer;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3AsyncClient;

/** Has the SDK's Netty client read from a server on loopback, at the property "port". */
class Sdk {
  static void read() throws Exception {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.getInteger("port"));
    var server = HttpServer.create(address, 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 6);
          exchange.getResponseBody().write("a page".getBytes());
          exchange.close();
        });
    server.start();
    try (var s3 =
        S3AsyncClient.builder()
            .endpointOverride(URI.create("http://127.0.0.1:" + server.getAddress().getPort()))
            .region(Region.US_EAST_1)
            .credentialsProvider(AnonymousCredentialsProvider.create())
            .forcePathStyle(true)
            .build()) {
      var read = s3.getObject(get -> get.bucket("b").key("k"), AsyncResponseTransformer.toBytes());
      System.out.println("the SDK read " + read.join().asUtf8String());
    } finally {
      server.stop(0);
    }
  }
}
