package io.fenceline.fhir;

import ca.uhn.fhir.rest.api.server.RequestDetails;
import ca.uhn.fhir.rest.api.server.SystemRequestDetails;
import ca.uhn.fhir.rest.server.RestfulServer;
import ca.uhn.fhir.rest.server.exceptions.ResourceGoneException;
import ca.uhn.fhir.rest.server.exceptions.ResourceNotFoundException;
import ca.uhn.fhir.rest.server.method.ReadMethodBinding;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks plain servers' own providers what has become of a write. */
final class Providers {
  enum Found {
    STORED,
    NOT_STORED,
    UNKNOWN
  }

  /** A caller can choose the address by a header. */
  private static final int MOST_ADDRESSES = 1_000;

  private final Map<String, RestfulServer> byBase = new ConcurrentHashMap<>();

  /** Learns of a request's server, and returns its address, or else the only server's. */
  String meet(@Nullable RequestDetails request) {
    if (request != null
        && request.getServer() instanceof RestfulServer server
        && request.getFhirServerBase() != null) {
      if (byBase.size() < MOST_ADDRESSES) {
        byBase.putIfAbsent(request.getFhirServerBase(), server);
      }
      return request.getFhirServerBase();
    }
    return Set.copyOf(byBase.values()).size() == 1 ? byBase.keySet().iterator().next() : "";
  }

  Found find(Intent intent) {
    RestfulServer own = byBase.get(intent.base());
    Set<Found> found = EnumSet.noneOf(Found.class);
    for (RestfulServer server : serversOf(intent)) {
      for (Intent.Expected expected : intent.consents()) {
        // Another server may lack the Consent because it has a store of its own.
        Optional<String> present =
            digest(server, expected.id(), intent.tenant())
                .filter(digest -> own != null || !digest.isEmpty());
        if (intent.consents().size() == 1 || !expected.before().equals(expected.after())) {
          found.add(present.map(digest -> compare(digest, expected)).orElse(Found.UNKNOWN));
        }
      }
    }
    return found.size() == 1 ? found.iterator().next() : Found.UNKNOWN;
  }

  /** HAPI's own provider shows a deletion the first version, and not the last. */
  private static Found compare(String present, Intent.Expected expected) {
    if (present.equals(expected.after())) {
      return Found.STORED;
    }
    return present.equals(expected.before()) || expected.after().isEmpty()
        ? Found.NOT_STORED
        : Found.UNKNOWN;
  }

  /** Empty if the Consent cannot be asked for. */
  private static Optional<String> digest(RestfulServer server, String id, @Nullable String tenant) {
    return methods(server, ReadMethodBinding.class)
        .findFirst()
        .filter(read -> !id.isEmpty())
        .map(read -> digest(server, read, id, tenant));
  }

  private static String digest(
      RestfulServer server, ReadMethodBinding read, String id, @Nullable String tenant) {
    RequestDetails request = request(server, tenant);
    request.setId(server.getFhirContext().getVersion().newIdType("Consent", id));
    Object[] arguments = arguments(read.getMethod(), request);
    try {
      return read.invokeServer(server, request, arguments).getResources(0, 1).stream()
          .filter(Objects::nonNull)
          .findFirst()
          .map(Write::digest)
          .orElse("");
    } catch (ResourceNotFoundException | ResourceGoneException absent) {
      return "";
    }
  }

  private Set<RestfulServer> serversOf(Intent intent) {
    RestfulServer own = byBase.get(intent.base());
    return own == null ? Set.copyOf(byBase.values()) : Set.of(own);
  }

  private static <T> Stream<T> methods(RestfulServer server, Class<T> kind) {
    return server.getResourceBindings().stream()
        .filter(type -> "Consent".equals(type.getResourceName()))
        // The type of these differs between HAPI's releases.
        .<Object>flatMap(type -> type.getMethodBindings().stream())
        .filter(kind::isInstance)
        .map(kind::cast);
  }

  private static RequestDetails request(RestfulServer server, @Nullable String tenant) {
    SystemRequestDetails request = new SystemRequestDetails();
    request.setServer(server);
    request.setTenantId(tenant);
    request.setResourceName("Consent");
    return request;
  }

  private static Object[] arguments(Method method, RequestDetails request) {
    return Arrays.stream(method.getParameterTypes())
        .map(type -> type.isInstance(request) ? request : null)
        .toArray();
  }
}
