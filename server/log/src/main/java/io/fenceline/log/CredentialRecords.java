package io.fenceline.log;

import io.fenceline.protocol.Credential;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.SettingRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The {@link CredentialRecord}s among the replicated settings. Any thread may call. */
public final class CredentialRecords {
  /** The records of what ended long ago are dropped to stay below this. Others have no limit. */
  public static final int MOST_SETTINGS = Limits.SETTINGS / 2;

  /** A whole fleet may be new to the log at once, and must not crowd out revokes. */
  private static final int MOST_WRITES = 32;

  private static final Duration COPY_NOTED_EVERY = Duration.ofHours(1);

  private static final String RECORD = "credential.";

  private static final String COPY = "copied.";
  private static final String TOKEN_END = "token-end.";
  private static final String PRUNED = "pruned.";

  /** Under the digest of an issuer's token: when that expires, and its {@link FirstUse}. */
  private static final String SIGN_IN = "signed-in.";

  /** When an issuer's token was first exchanged, and a digest of that attempt. */
  public record FirstUse(String attempt, Instant at) {}

  private record Withdrawn(Map<String, String> settings, Set<String> nodes) {}

  private final Service service;
  private final String prefix;
  private final String copyPrefix;
  private final String tokenEndPrefix;
  private final RecordPruner pruner;
  private final Set<String> writing = ConcurrentHashMap.newKeySet();
  private volatile Withdrawn withdrawn = new Withdrawn(Map.of(), Set.of());

  /** A restore keeps the settings and replaces the authority, so the keys name the authority. */
  public CredentialRecords(Service service, Credential node) {
    this.service = service;
    String authority = authorityOf(node);
    prefix = RECORD + authority + ".";
    copyPrefix = COPY + authority + ".";
    tokenEndPrefix = TOKEN_END + authority + ".";
    pruner = new RecordPruner(service, PRUNED + authority, this::endedBefore);
  }

  /** Names the cluster's authority, which each restore and each recovery replaces. */
  public static String authorityOf(Credential node) {
    return node.authority().getSerialNumber().toString(16);
  }

  /** Whether a setting with this key is one of those that are kept here. */
  static boolean owns(String key) {
    return Stream.of(RECORD, COPY, TOKEN_END, PRUNED, SIGN_IN).anyMatch(key::startsWith);
  }

  /** The authority that a setting's key names, if it is that of a record. */
  static Optional<String> authorityIn(String key) {
    int end = key.indexOf('.', RECORD.length());
    return key.startsWith(RECORD) && end > 0
        ? Optional.of(key.substring(RECORD.length(), end))
        : Optional.empty();
  }

  /** Completes once old records have been dropped, if there are many. */
  public CompletableFuture<Void> makeRoom() {
    return pruner.prune();
  }

  /** Whether a host whose certificate ended then may have had a record that is now dropped. */
  boolean mayBeForgotten(Instant ends, Instant now) {
    return pruner.mayHaveDropped(ends, now);
  }

  /** The keys of what is kept about hosts and tokens that ended before then, oldest first. */
  private Stream<String> endedBefore(Instant time) {
    Stream<String> records =
        all().stream()
            .filter(record -> !record.feedsAgents() && record.ends().isBefore(time))
            .sorted(Comparator.comparing(CredentialRecord::ends))
            .flatMap(record -> Stream.of(copyPrefix + record.id(), prefix + record.id()));
    Stream<String> tokens =
        tokenEnds().entrySet().stream()
            .filter(end -> Instant.parse(end.getValue()).isBefore(time))
            .map(end -> tokenEndPrefix + end.getKey());
    Stream<String> signIns =
        service.settings().entrySet().stream()
            .filter(each -> each.getKey().startsWith(SIGN_IN))
            .filter(each -> Instant.parse(each.getValue().split(" ", -1)[0]).isBefore(time))
            .map(Map.Entry::getKey);
    return Stream.concat(signIns, Stream.concat(tokens, records))
        .filter(service.settings()::containsKey);
  }

  public Optional<CredentialRecord> find(String id) {
    return Optional.ofNullable(service.settings().get(prefix + id))
        .map(value -> CredentialRecord.parse(id, value));
  }

  /** Those that are not withdrawn, and those that are. */
  public List<CredentialRecord> all() {
    return service.settings().entrySet().stream()
        .filter(setting -> setting.getKey().startsWith(prefix))
        .map(each ->
            CredentialRecord.parse(each.getKey().substring(prefix.length()), each.getValue()))
        .toList();
  }

  public boolean isWithdrawn(String id) {
    return service.settings().containsKey(LogNode.WITHDRAWN + id);
  }

  /** The ids of all withdrawn tokens and certificates. */
  public static Stream<String> withdrawnIds(Service service) {
    return service.settings().keySet().stream()
        .filter(key -> key.startsWith(LogNode.WITHDRAWN))
        .map(key -> key.substring(LogNode.WITHDRAWN.length()));
  }

  /** The ids of the log nodes' and feeders' certificates that have been withdrawn. */
  @SuppressWarnings("ReferenceEquality") // See Service.settings.
  public Set<String> withdrawnNodes() {
    Map<String, String> settings = service.settings();
    Withdrawn known = withdrawn;
    if (known.settings() != settings) {
      Set<String> ids =
          withdrawnIds(service)
              .filter(id -> find(id).filter(CredentialRecord::feedsAgents).isPresent())
              .collect(Collectors.toUnmodifiableSet());
      known = new Withdrawn(settings, ids);
      withdrawn = known;
    }
    return known.nodes();
  }

  /**
   * Writes a record in the background, if that is needed both now and once this node has caught up.
   * It may fail, so call again.
   */
  public void keep(CredentialRecord record, BooleanSupplier needed) {
    write(prefix + record.id(), record.value(), needed);
  }

  /** The request that writes a record unless its id has one. */
  public Request.Builder claim(CredentialRecord record) {
    return Request.newBuilder()
        .setSetting(setting(prefix + record.id(), record.value()).setIfAbsent(true));
  }

  /** The request that records who first showed an issuer's token, unless someone has. */
  public Request claimSignIn(String digest, Instant expires, FirstUse use) {
    var _ = makeRoom();
    return Request.newBuilder()
        .setSetting(
            setting(SIGN_IN + digest, expires + " " + use.attempt() + " " + use.at())
                .setIfAbsent(true))
        .build();
  }

  public Optional<FirstUse> firstUse(String digest) {
    return Optional.ofNullable(service.settings().get(SIGN_IN + digest))
        .map(value -> value.split(" ", -1))
        .map(parts -> new FirstUse(parts[1], Instant.parse(parts[2])));
  }

  /** Notes that a key of this credential was used after it had been replaced. */
  void noteCopy(String id, Instant now) {
    Instant recent = now.minus(COPY_NOTED_EVERY);
    write(copyPrefix + id, now.toString(), () -> copySeen(id).filter(recent::isBefore).isEmpty());
  }

  public Optional<Instant> copySeen(String id) {
    return Optional.ofNullable(service.settings().get(copyPrefix + id)).map(Instant::parse);
  }

  /** By id, the latest end of each token that was renewed, or whose id has too few check digits. */
  public Map<String, String> tokenEnds() {
    return service.settings().entrySet().stream()
        .filter(setting -> setting.getKey().startsWith(tokenEndPrefix))
        .collect(
            Collectors.toMap(
                setting -> setting.getKey().substring(tokenEndPrefix.length()),
                Map.Entry::getValue));
  }

  public Optional<Instant> tokenEnd(String id) {
    return Optional.ofNullable(service.settings().get(tokenEndPrefix + id)).map(Instant::parse);
  }

  /** Records in the background that a token lasts this long at least. */
  public void keepTokenEnd(String id, Instant ends) {
    write(tokenEndPrefix + id, ends.toString(), () -> tokenEnd(id).map(ends::isAfter).orElse(true));
  }

  /** The request that records a token's new end. */
  public Request.Builder extendToken(String id, Instant ends) {
    var _ = makeRoom();
    return Request.newBuilder().setSetting(setting(tokenEndPrefix + id, ends.toString()));
  }

  private void write(String key, String value, BooleanSupplier needed) {
    if (!needed.getAsBoolean()) {
      return;
    }
    var _ = makeRoom();
    if (service.agreedTime().isPresent() && writing.size() < MOST_WRITES && writing.add(key)) {
      Request request = Request.newBuilder().setSetting(setting(key, value)).build();
      var _ =
          service
              .catchUp()
              .thenComposeAsync(_ ->
                  needed.getAsBoolean()
                      ? service.submit(request, "")
                      : CompletableFuture.completedFuture(Answer.getDefaultInstance()))
              .whenComplete((_, _) -> writing.remove(key));
    }
  }

  static SettingRequest.Builder setting(String key, String value) {
    return SettingRequest.newBuilder().setKey(key).setValue(value);
  }
}
