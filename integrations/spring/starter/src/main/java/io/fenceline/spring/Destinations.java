package io.fenceline.spring;

import io.fenceline.guard.Gate;
import io.fenceline.guard.Permit;
import io.fenceline.guard.spi.Integration;
import jakarta.servlet.ServletContext;
import java.io.File;
import java.net.URI;
import java.util.List;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.apache.commons.logging.LogFactory;
import org.jspecify.annotations.Nullable;
import org.springframework.core.env.Environment;

/** Tells the guard's write gate what needs no permit, and logs what it finds without one. */
final class Destinations {
  private static final String SECURITY = "spring.security.oauth2.resourceserver.";
  private static final List<String> TOKEN_SERVERS =
      List.of("jwt.issuer-uri", "jwt.jwk-set-uri", "opaquetoken.introspection-uri");

  Destinations(FencelineProperties properties, Environment environment) {
    Gate.reportTo(Destinations::log);
    Gate.declare(properties.gate().declare().toArray(String[]::new));
    for (String name : TOKEN_SERVERS) {
      URI server = URI.create(environment.getProperty(SECURITY + name, "").strip());
      if (server.getHost() != null) {
        int usual = "https".equalsIgnoreCase(server.getScheme()) ? 443 : 80;
        Gate.declare(
            "address:"
                + server.getHost()
                + ":"
                + (server.getPort() < 0 ? usual : server.getPort()));
      }
    }
  }

  private static void log(Gate.Report report) {
    if (report.cause() == null) {
      log(report.destination(), report.refused(), report.stack());
    } else {
      LogFactory.getLog(Destinations.class).warn(report.unstopped(), report.stack());
    }
  }

  static void log(String destination, boolean refused, @Nullable Throwable stack) {
    LogFactory.getLog(Destinations.class)
        .warn(
            ("%s a write to %s, which had no permit. Write patient data in work that has its tickets,"
                    + " and give other threads a HandOff. If this destination never gets any, add it to: fenceline.gate.declare=%2$s")
                .formatted(refused ? "refused" : "would refuse", destination),
            stack);
  }

  /** Kept apart, so that an application without servlets never loads their classes. */
  static final class OfTomcat {
    private OfTomcat() {}

    /**
     * An {@link Exchange} holds the sockets. An upload is spooled before any grant is known, and
     * deleted when its request ends.
     */
    static void declare(ServletContext context, Environment environment) {
      String location = environment.getProperty("spring.servlet.multipart.location", "");
      var spool = ((File) context.getAttribute(ServletContext.TEMPDIR)).toPath().resolve(location);
      Integration.declareOwn(
          "code:org.apache.tomcat.util.net.",
          "code:org.apache.catalina.valves.AccessLogValve",
          "file:" + spool.resolve("upload_*.tmp"));
    }
  }

  /** Advice under which the connections that a library opens need no permit. */
  record OwnConnections(String library) implements MethodInterceptor {
    @Override
    public @Nullable Object invoke(MethodInvocation call) throws Throwable {
      try (Permit.Scope own = Gate.ownConnections(library)) {
        return call.proceed();
      }
    }
  }
}
