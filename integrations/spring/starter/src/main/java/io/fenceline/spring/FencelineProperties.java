package io.fenceline.spring;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.context.properties.ConfigurationProperties;
import org.springframework.boot.context.properties.bind.DefaultValue;

/**
 * The starter's settings.
 *
 * <p>Whatever is listed as unguarded or declared skips the checks and their cost. The lists are
 * empty by default, because no revoke reaches what they name. List only what never holds a
 * patient's data. See journal/spring-starter.md.
 *
 * @param directory the agent's host directory
 * @param name the component's name in receipts; by default {@code spring.application.name}
 * @param kind its kind in receipts; by default {@code spring.application.name}
 * @param owner the team that answers for it
 * @param keyring the key ring of encrypted columns; by default the one in the host directory
 * @param abortLead how long before the lease ends an effect is aborted
 * @param startWait how long start-up waits for the first lease before it goes on without one
 */
@ConfigurationProperties("fenceline")
public record FencelineProperties(
    @DefaultValue("/run/fenceline") String directory,
    @Nullable String name,
    @Nullable String kind,
    @Nullable String owner,
    @Nullable String keyring,
    @DefaultValue("1s") Duration abortLead,
    @DefaultValue("10s") Duration startWait,
    @DefaultValue Web web,
    @DefaultValue Jdbc jdbc,
    @DefaultValue Kafka kafka,
    @DefaultValue Cache cache,
    @DefaultValue Erasure erasure,
    @DefaultValue Gate gate) {
  /**
   * Settings for records of erasure.
   *
   * @param profile the client.json whose token owns the stores
   * @param stores for each declared store, the name of its DataSource or Erasure bean
   */
  public record Erasure(@Nullable String profile, @DefaultValue Map<String, String> stores) {}

  /**
   * Settings for writes that have no permit.
   *
   * <p>Observing lets an existing service find its undeclared destinations without failing. It is
   * off because no revoke then stops a request's plain writes, so use it only until the reports
   * cease. See journal/cutting.md.
   *
   * @param observe whether such writes are only reported, which receipts then say
   * @param declare the destinations that never get patient data
   */
  public record Gate(boolean observe, @DefaultValue Set<String> declare) {}

  /**
   * Settings for requests.
   *
   * <p>A header spares the service the look-up of its reader's tickets. None is read by default,
   * because a client could send it. Name one only behind a gateway that replaces it. See
   * journal/cutting.md.
   *
   * <p>A proxy is assumed, because it could deliver megabytes after a revoke and need not show
   * itself. Set {@code direct} where readers connect to the service itself. See
   * journal/bugs/newest-nginx-escapes-proxy-limit.md.
   *
   * @param readerHeader the request header in which a gateway puts the reader's tickets
   * @param direct whether no proxy is in front, so that a guarded response may be over 1 MiB
   */
  public record Web(@Nullable String readerHeader, boolean direct) {}

  /**
   * Settings for databases.
   *
   * @param unguarded the names of the DataSource beans that hold no patient's data
   * @param purge the tables whose revoked rows this application deletes, although they are not
   *     purged by default
   */
  public record Jdbc(@DefaultValue Set<String> unguarded, @DefaultValue Set<String> purge) {}

  /**
   * Settings for listeners and sends.
   *
   * @param unguarded the topics that hold no patient's data
   */
  public record Kafka(@DefaultValue Set<String> unguarded) {}

  /**
   * Settings for Spring's caches.
   *
   * @param unguarded the caches that hold no patient's data
   */
  public record Cache(@DefaultValue Set<String> unguarded) {}
}
