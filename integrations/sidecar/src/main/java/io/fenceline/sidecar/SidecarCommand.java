package io.fenceline.sidecar;

import io.fenceline.export.ExportServer;
import io.fenceline.export.Relay;
import io.fenceline.guard.Enforcement;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Registers a service that is not on the JVM as a component, and guards it until stopped. */
@Command(
    name = "sidecar",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    description = "Guards a service in any language, with a reverse proxy or a local API.")
@SuppressWarnings("NullAway.Init") // picocli fills the fields in.
public final class SidecarCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(
      names = "--host-dir",
      paramLabel = "DIR",
      required = true,
      description = "The agent's host directory.")
  Path directory;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      required = true,
      description = "The component's name in receipts.")
  String name;

  @Option(
      names = "--kind",
      paramLabel = "KIND",
      defaultValue = "service",
      description = "Its kind (default: service).")
  String kind;

  @Option(
      names = "--owner",
      paramLabel = "TEAM",
      required = true,
      description = "The team that answers for it.")
  String owner;

  @ArgGroup(exclusive = false, heading = "Reverse proxy:%n")
  @Nullable Proxy proxy;

  @Option(
      names = "--api-port",
      paramLabel = "PORT",
      description = "Also serve the local API on this loopback port, for writes.")
  @Nullable Integer apiPort;

  @Option(
      names = "--api-user",
      paramLabel = "UID",
      description =
          "Another user who may call the local API, which otherwise serves only the sidecar's own. Repeatable.")
  List<Long> otherUsers = new ArrayList<>();

  /**
   * Serves a caller that writes to a receiver with a time limit of its own. It is off because
   * nothing then holds that deadline but the caller's word. Turn it on only for such writes. See
   * journal/python.md.
   */
  @Option(
      names = "--self-reported-permits",
      description =
          "Also lend permits on the caller's word that a receiver has a time limit. Receipts then"
              + " say self-reported, and not kernel-timer-sidecar.")
  boolean selfReportedPermits;

  @Option(names = "--pid-permits-only", hidden = true, description = "The default.")
  boolean pidPermitsOnly;

  @Option(
      names = "--export-dir",
      paramLabel = "DIR",
      description = "Where the local API may write file exports.")
  @Nullable Path exportDirectory;

  static final class Proxy {
    @Option(
        names = "--service-port",
        paramLabel = "PORT",
        required = true,
        description = "The service's loopback port.")
    int servicePort;

    @Option(
        names = "--port",
        paramLabel = "PORT",
        required = true,
        description = "The port that readers use.")
    int port;

    @Option(
        names = "--search-path",
        paramLabel = "REGEX",
        description =
            "The paths on which a POST only reads (default: those that end in /_search or /search).")
    Pattern searches = Pattern.compile(".*/_?search/?");

    /**
     * Lets the proxy front a whole API. It is off because any caller with a current ticket can then
     * reach the service's writes. Turn it on once the service checks who writes, and under which
     * tickets. See journal/sidecar-speed.md.
     */
    @Option(
        names = "--pass-writes",
        description = "Also pass on writes, under the tickets in their Fenceline-Tickets header.")
    boolean passesWrites;

    /**
     * Allows long responses. It is off because a proxy in front could deliver megabytes after a
     * revoke. Turn it on where readers connect to the sidecar itself. See
     * journal/bugs/newest-nginx-escapes-proxy-limit.md.
     */
    @Option(
        names = "--direct",
        description = "No proxy is in front of the sidecar, so a response may be over 1 MiB.")
    boolean isDirect;

    @ArgGroup(exclusive = false)
    @Nullable Tls tls;

    @ArgGroup(exclusive = false)
    @Nullable Issuer issuer;
  }

  static final class Issuer {
    @Option(
        names = "--issuer",
        paramLabel = "URL",
        required = true,
        description = "Be a gateway, which takes the tickets from this issuer's access tokens.")
    String name;

    @Option(
        names = "--jwks",
        paramLabel = "URL",
        required = true,
        description = "Where the issuer's keys are.")
    URI keys;

    @Option(
        names = "--audience",
        paramLabel = "NAME",
        required = true,
        description = "The audience that a token must name.")
    String audience;

    @Option(
        names = "--open-path",
        paramLabel = "PATH",
        description =
            "A path that holds no patient's data, and needs no token for a GET. Repeatable.")
    Set<String> openPaths = new HashSet<>();
  }

  static final class Tls {
    @Option(
        names = "--certificate",
        paramLabel = "FILE",
        required = true,
        description = "PEM chain, to serve HTTPS.")
    Path certificate;

    @Option(
        names = "--key",
        paramLabel = "FILE",
        required = true,
        description = "Its PEM (PKCS #8) key.")
    Path key;

    @Option(
        names = "--bind",
        paramLabel = "ADDRESS",
        description = "The address to serve HTTPS on (default: loopback).")
    InetAddress address = InetAddress.getLoopbackAddress();
  }

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SidecarCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (proxy == null && apiPort == null) {
      throw new ParameterException(
          spec.commandLine(), "give --service-port and --port for the proxy, or --api-port");
    }
    if (selfReportedPermits && pidPermitsOnly) {
      throw new ParameterException(
          spec.commandLine(), "--self-reported-permits and --pid-permits-only exclude each other");
    }
    // The sidecar cannot see whether a caller's receiver really has a time limit.
    boolean allowsSelfReported = apiPort != null && selfReportedPermits;
    Enforcement enforcement =
        allowsSelfReported ? Enforcement.SELF_REPORTED : Enforcement.KERNEL_TIMER;
    var options =
        GuardOptions.of(directory, name, kind, owner).withEnforcement(enforcement).asSidecar();
    Set<Long> users = new HashSet<>(otherUsers);
    users.add(Caller.ownUser());
    var closed = new CountDownLatch(1);
    try (Guard guard = Guard.open(options);
        var api =
            new LocalApi(
                guard,
                users,
                allowsSelfReported,
                new FileExports(guard, exportDirectory, Handles.IDLE_TIMEOUT));
        var apiServer =
            apiPort == null ? null : ExportServer.onLoopback(guard, apiPort, api).direct();
        var proxyServer = proxy == null ? null : serve(guard, proxy)) {
      CountDownLatch stop = stopOnSignal(closed);
      announce("local API", apiServer);
      announce("proxy", proxyServer);
      boolean leased = guard.awaitLease(Duration.ofSeconds(10));
      say(leased ? name + " holds a lease" : "no lease yet: is an agent using " + directory + "?");
      stop.await();
    } finally {
      closed.countDown();
    }
    return 0;
  }

  private static ExportServer serve(Guard guard, Proxy proxy) throws IOException {
    ExportServer server = listen(guard, proxy);
    return proxy.isDirect ? server.direct() : server;
  }

  private static ExportServer listen(Guard guard, Proxy proxy) throws IOException {
    var plain = new GuardingProxy(guard, proxy.servicePort, proxy.searches, proxy.passesWrites);
    Issuer issuer = proxy.issuer;
    Relay relay =
        issuer == null
            ? plain
            : new Gateway(
                guard,
                plain,
                new AccessTokens(guard, issuer.keys, issuer.name, issuer.audience),
                issuer.openPaths);
    Tls tls = proxy.tls;
    if (tls == null) {
      return ExportServer.onLoopback(guard, proxy.port, relay);
    }
    var context =
        SslContextBuilder.forServer(tls.certificate.toFile(), tls.key.toFile())
            .sslProvider(SslProvider.JDK)
            .build();
    var address = new InetSocketAddress(tls.address, proxy.port);
    return ExportServer.withTls(guard, address, ((JdkSslContext) context).context(), relay);
  }

  /** The JVM stays up until the guard has left the registry. */
  private static CountDownLatch stopOnSignal(CountDownLatch closed) {
    var stop = new CountDownLatch(1);
    Runnable hook =
        () -> {
          stop.countDown();
          try {
            closed.await();
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        };
    Runtime.getRuntime().addShutdownHook(new Thread(hook));
    return stop;
  }

  private void announce(String what, @Nullable ExportServer server) {
    if (server != null) {
      say(what + " on port " + server.port());
    }
  }

  private void say(String line) {
    spec.commandLine().getOut().println(line);
    spec.commandLine().getOut().flush();
  }
}
