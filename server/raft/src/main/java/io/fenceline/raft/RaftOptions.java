package io.fenceline.raft;

import io.fenceline.base.Addresses;
import io.fenceline.base.Clock;
import io.fenceline.protocol.Credential;
import io.fenceline.protocol.Identity;
import io.fenceline.raft.storage.VmGeneration;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * How to run one node of the log.
 *
 * @param directory where the log, the vote and the snapshots are kept
 * @param bindAddress where to listen for other nodes, as {@code host:port}
 * @param members each node's name and address, this one included. For a new cluster these are its
 *     founders. Once a node has a log, the log says who the members are.
 * @param routes for a member's address, another address to dial in its place
 * @param joining this node is no founder, and waits to be added
 * @param site where this node stands, or empty
 * @param leadingSite where the leader should stand while a node there is fit, or empty
 * @param vmClock the device that tells when the machine was resumed from an image
 * @param runningNanos CLOCK_MONOTONIC, which all of a machine's processes share
 * @param beforeSync runs before each sync of the log or the vote; a test stalls the disk with it
 * @param snapshotBytes how much log starts a snapshot before the interval is over. A start reads no
 *     more than this of its tables before it serves.
 * @param withdrawn whether the credential with this id has been withdrawn. It must not block.
 * @param onFatal told, once, why the node has stopped. The owner should then close it.
 */
public record RaftOptions(
    String name,
    Path directory,
    String bindAddress,
    Map<String, String> members,
    Map<String, String> routes,
    boolean joining,
    String site,
    String leadingSite,
    Credential credential,
    Clock clock,
    Path vmClock,
    LongSupplier runningNanos,
    Runnable beforeSync,
    Duration snapshotInterval,
    long snapshotBytes,
    Predicate<String> withdrawn,
    Consumer<Throwable> onFatal) {

  public RaftOptions {
    members = Map.copyOf(members);
    routes = Map.copyOf(routes);
    members.keySet().forEach(Identity::checkName);
    members.values().forEach(Addresses::parse);
    routes.values().forEach(Addresses::parse);
    if (!members.containsKey(name)) {
      throw new IllegalArgumentException(name + " is not among the members " + members.keySet());
    }
    if (members.values().stream().distinct().count() != members.size()) {
      throw new IllegalArgumentException("two members have the same address: " + members);
    }
    if (credential.role() != Credential.Role.NODE || !credential.name().equals(name)) {
      throw new IllegalArgumentException(
          "log node %s cannot use the credential of %s %s"
              .formatted(name, credential.role(), credential.name()));
    }
    if (!snapshotInterval.isPositive() || snapshotBytes <= 0) {
      throw new IllegalArgumentException("the snapshot interval and size must be above zero");
    }
  }

  /** Starts from the defaults. The node's name is the one in its credential. */
  public static Builder builder(
      Path directory, Map<String, String> members, Credential credential) {
    return new Builder(directory, members, credential);
  }

  /** Sets what differs from the defaults. */
  public static final class Builder {
    private final Path directory;
    private final Map<String, String> members;
    private final Credential credential;
    private String bindAddress;
    private Map<String, String> routes = Map.of();
    private boolean joining;
    private String site = "";
    private String leadingSite = "";
    private Clock clock = Clock.system();
    private Path vmClock = VmGeneration.DEVICE;
    private LongSupplier runningNanos = System::nanoTime;
    private Runnable beforeSync = () -> {};
    private Duration snapshotInterval = Duration.ofSeconds(15);
    private long snapshotBytes = 256L << 20;
    private Predicate<String> withdrawn = id -> false;
    private Consumer<Throwable> onFatal = cause -> {};

    private Builder(Path directory, Map<String, String> members, Credential credential) {
      this.directory = directory;
      this.members = members;
      this.credential = credential;
      this.bindAddress = members.getOrDefault(credential.name(), "");
    }

    /** The default is this node's address among the members. */
    public Builder bindAddress(String bindAddress) {
      this.bindAddress = bindAddress;
      return this;
    }

    public Builder routes(Map<String, String> routes) {
      this.routes = routes;
      return this;
    }

    public Builder joining(boolean joining) {
      this.joining = joining;
      return this;
    }

    public Builder sites(String own, String leading) {
      this.site = own;
      this.leadingSite = leading;
      return this;
    }

    public Builder clock(Clock clock) {
      this.clock = clock;
      return this;
    }

    public Builder vmClock(Path vmClock) {
      this.vmClock = vmClock;
      return this;
    }

    public Builder runningNanos(LongSupplier runningNanos) {
      this.runningNanos = runningNanos;
      return this;
    }

    public Builder beforeSync(Runnable beforeSync) {
      this.beforeSync = beforeSync;
      return this;
    }

    public Builder snapshotInterval(Duration snapshotInterval) {
      this.snapshotInterval = snapshotInterval;
      return this;
    }

    public Builder snapshotBytes(long snapshotBytes) {
      this.snapshotBytes = snapshotBytes;
      return this;
    }

    public Builder withdrawn(Predicate<String> withdrawn) {
      this.withdrawn = withdrawn;
      return this;
    }

    public Builder onFatal(Consumer<Throwable> onFatal) {
      this.onFatal = onFatal;
      return this;
    }

    public RaftOptions build() {
      return new RaftOptions(
          credential.name(),
          directory,
          bindAddress,
          members,
          routes,
          joining,
          site,
          leadingSite,
          credential,
          clock,
          vmClock,
          runningNanos,
          beforeSync,
          snapshotInterval,
          snapshotBytes,
          withdrawn,
          onFatal);
    }
  }
}
