package io.fenceline.receipt;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The leaves behind many receipts, each once: the revokes, and their registry versions, seals and
 * roll calls. Every list is in rising order.
 */
public record Evidence(
    List<RegistryStep> registry,
    List<Logged<Seal>> seals,
    List<Logged<RollCall.Statement>> rollCalls,
    List<Request> requests) {
  public static final int MAX_REVOKES = 200_000;

  /** Of the entries of all seals' and roll calls' lists together, each of which must be hashed. */
  private static final long MAX_EXCEPTIONS = 100_000_000;

  /** A statement, and the index of its leaf. */
  public record Logged<T>(long leaf, T statement) {}

  /**
   * A registry version, as it differs from the step before, or from an empty registry.
   *
   * @param declared all of its declarations, if they differ
   */
  @Json
  public record RegistryStep(
      long leaf,
      long version,
      List<Member> joined,
      List<Integer> left,
      @Nullable List<Declaration> declared) {
    public RegistryStep {
      joined = List.copyOf(requireNonNull(joined, "joined is missing"));
      left = List.copyOf(requireNonNull(left, "left is missing"));
      declared = declared == null ? null : List.copyOf(declared);
    }

    public static RegistryStep between(Roster before, Roster after, long version, long leaf) {
      return new RegistryStep(
          leaf,
          version,
          after.without(before),
          before.without(after).stream().map(Member::number).toList(),
          after.declared().equals(before.declared()) ? null : after.declared());
    }

    Roster applyTo(Roster before) {
      Roster moved = before.with(joined, left);
      Roster after = declared == null ? moved : moved.declaring(declared);
      Checks.require(
          equals(between(before, after, version, leaf)),
          "registry version " + version + " lists a change that is none, or is out of order");
      return after;
    }
  }

  /**
   * Revokes of one request, whose ids rise from {@code first}, and their leaves from {@code leaf}.
   */
  @Json
  public record Request(
      long leaf,
      String cluster,
      long first,
      @JsonProperty("case") @Nullable String caseReference,
      String requester,
      Moment requested,
      Moment accepted,
      int boundMillis,
      long registryVersion,
      @Nullable Recovery recovery,
      List<Item> revokes) {
    public Request {
      requireNonNull(cluster, "cluster is missing");
      requireNonNull(requester, "requester is missing");
      requireNonNull(requested, "requested is missing");
      requireNonNull(accepted, "accepted is missing");
      revokes = List.copyOf(requireNonNull(revokes, "revokes is missing"));
    }

    Revoke revoke(int place) {
      Item item = revokes.get(place);
      return new Revoke(
          cluster,
          first + place,
          item.target(),
          item.epoch(),
          item.known(),
          item.ended(),
          caseReference,
          requester,
          requested,
          accepted,
          boundMillis,
          registryVersion,
          item.hold(),
          recovery);
    }
  }

  /** What one revoke does not share with the others of its request. */
  @Json
  public record Item(
      Target target,
      int epoch,
      boolean known,
      @Nullable Integer ended,
      @Nullable HoldStep hold,
      String salt) {
    public Item {
      requireNonNull(target, "target is missing");
      requireNonNull(salt, "salt is missing");
      Checks.require(hold == null || hold.action().revokes(), "a bundle holds only revokes");
    }
  }

  /** The hash of each leaf by its index, and what they come to if they are true. */
  public record Findings(NavigableMap<Long, byte[]> leaves, BundleSummary summary) {
    /** Commits to which leaves there are. */
    public String contents() {
      MessageDigest sha = Sha256.start();
      leaves
          .keySet()
          .forEach(index -> sha.update(ByteBuffer.allocate(Long.BYTES).putLong(index).array()));
      return Encodings.base64(sha.digest());
    }
  }

  /** Every revoke, in order of id. */
  public List<Revoke> revokes() {
    List<Revoke> all = new ArrayList<>();
    for (Request request : requests) {
      for (int i = 0; i < request.revokes().size(); i++) {
        all.add(request.revoke(i));
      }
    }
    return all;
  }

  /**
   * Hashes every leaf and sums up, for the log and the verifier alike.
   *
   * @throws IllegalArgumentException if the parts do not fit together, or are past a limit
   */
  public Findings examine() {
    checkLimits();
    NavigableMap<Long, byte[]> leaves = new TreeMap<>();
    NavigableMap<Long, Seal> sealByFirst = new TreeMap<>();
    NavigableMap<Long, RollCall.Statement> callByFirst = new TreeMap<>();
    for (Logged<Seal> seal : seals) {
      add(leaves, seal.leaf(), Leaves.seal(seal.statement()));
      append(sealByFirst, seal.statement().first(), seal.statement());
    }
    for (Logged<RollCall.Statement> call : rollCalls) {
      add(leaves, call.leaf(), Leaves.rollCall(call.statement()));
      append(callByFirst, call.statement().first(), call.statement());
    }
    SummaryBuilder sum = new SummaryBuilder(sealByFirst, callByFirst);
    Roster roster = Roster.EMPTY;
    int next = 0;
    for (RegistryStep step : registry) {
      roster = step.applyTo(roster);
      add(leaves, step.leaf(), Leaves.registry(step.version(), roster));
      sum.use(roster, step.joined());
      for (;
          next < requests.size() && requests.get(next).registryVersion() == step.version();
          next++) {
        Request request = requests.get(next);
        Checks.require(!request.revokes().isEmpty(), "a request has no revokes");
        for (int i = 0; i < request.revokes().size(); i++) {
          Revoke revoke = request.revoke(i);
          byte[] salt =
              Encodings.fromBase64(request.revokes().get(i).salt(), Leaves.SALT_BYTES, "a salt");
          add(leaves, request.leaf() + i, Leaves.revoke(revoke, salt));
          sum.add(revoke);
        }
      }
    }
    Checks.require(
        next == requests.size(), "a revoke's registry version is missing, or out of order");
    return new Findings(leaves, sum.finish());
  }

  private void checkLimits() {
    long revokes = requests.stream().mapToLong(request -> request.revokes().size()).sum();
    Checks.require(
        1 <= revokes && revokes <= MAX_REVOKES, "a bundle holds 1 to " + MAX_REVOKES + " revokes");
    long listed =
        seals.stream()
                .map(Logged::statement)
                .mapToLong(s -> s.fenced().size() + s.expiredTables().size())
                .sum()
            + rollCalls.stream()
                .map(Logged::statement)
                .mapToLong(c -> c.silent().size() + c.silentTables().size())
                .sum();
    Checks.require(
        listed <= MAX_EXCEPTIONS,
        "a bundle's seals and roll calls list at most " + MAX_EXCEPTIONS + " exceptions");
  }

  private static <T> void append(NavigableMap<Long, T> byFirst, long first, T statement) {
    Checks.require(byFirst.ceilingKey(first) == null, "a seal or a roll call is out of order");
    byFirst.put(first, statement);
  }

  private static void add(NavigableMap<Long, byte[]> leaves, long index, byte[] hash) {
    if (leaves.put(index, hash) != null) {
      throw new IllegalArgumentException("leaf " + index + " is given twice: something was added");
    }
  }
}
