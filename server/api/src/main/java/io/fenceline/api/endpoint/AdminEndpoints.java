package io.fenceline.api.endpoint;

import static io.fenceline.api.http.Problems.valid;
import static io.fenceline.client.Problem.Kind.INVALID;
import static io.fenceline.client.Problem.Kind.NOT_DONE;

import com.google.common.base.Splitter;
import com.google.common.base.Throwables;
import io.fenceline.api.Role;
import io.fenceline.api.http.ApiCall;
import io.fenceline.api.http.Endpoint;
import io.fenceline.api.http.Reply;
import io.fenceline.api.http.RequestFields;
import io.fenceline.api.http.RequestKind;
import io.fenceline.base.Addresses;
import io.fenceline.client.Archive;
import io.fenceline.client.Backup;
import io.fenceline.history.ArchivedFile;
import io.fenceline.log.ArchiveList;
import io.fenceline.log.Backups;
import io.fenceline.log.LogNode;
import io.fenceline.protocol.Identity;
import io.fenceline.protocol.pb.ClusterStatus;
import io.fenceline.protocol.pb.NodeStatus;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.SettingRequest;
import io.fenceline.receipt.Signer;
import io.vertx.core.Future;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Membership, the time, the archive, backups and compaction. Each is logged with who asked for it.
 */
public record AdminEndpoints(String node, Signer signer, LogClient log, HistoryReader receipts) {
  private static final Logger LOG = LoggerFactory.getLogger(AdminEndpoints.class);

  /** A mount can hang, and must then hold up nothing else. */
  private static final Executor STORAGE = Thread.ofPlatform().name("api-backup").daemon()::start;

  private static final String DIRECTORY = "/[^,\\p{Cntrl}]*";

  public List<Endpoint> all() {
    Set<Role> roles = Set.of(Role.ADMIN);
    return List.of(
        Endpoint.of("PUT /v1/nodes/{name}", roles, RequestKind.ADMIN, this::addNode),
        Endpoint.of("DELETE /v1/nodes/{name}", roles, RequestKind.ADMIN, this::removeNode),
        Endpoint.of("PUT /v1/archive", roles, RequestKind.ADMIN, this::setArchive),
        Endpoint.of("GET /v1/archive", roles, RequestKind.ADMIN, this::archive),
        Endpoint.of("POST /v1/backups?archive&to", roles, RequestKind.ADMIN, this::backUp),
        Endpoint.of("PUT /v1/time", roles, RequestKind.ADMIN, this::confirmTime),
        Endpoint.of("POST /v1/compactions", roles, RequestKind.ADMIN, this::compact));
  }

  private Future<Reply> confirmTime(ApiCall call) {
    return call.body()
        .map(body ->
            RequestReader.fields(body, List.of("time"))
                .time("time")
                .orElseThrow(() -> INVALID.because("give the true time, as 'time'")))
        .compose(time ->
            call.await(
                    log.service()
                        .confirmTime(
                            TimeUnit.MILLISECONDS.toMicros(time.toEpochMilli()),
                            call.token().asCaller()))
                .map(reply -> {
                  if (reply.hasRejection()) {
                    throw LogClient.refusal(reply.getRejection());
                  }
                  return done(call, "confirmed that the time is " + time);
                }));
  }

  private Future<Reply> setArchive(ApiCall call) {
    return call.body()
        .map(body -> RequestReader.texts(body, "directories"))
        .compose(directories -> {
          if (!directories.stream().allMatch(path -> path.matches(DIRECTORY))) {
            throw INVALID.because("each directory must be an absolute path with no comma");
          }
          String value = String.join(",", directories);
          return set(call, LogNode.ARCHIVE, value, "set the archive to " + directories);
        });
  }

  private Future<Reply> archive(ApiCall call) {
    return receipts
        .upToDate(call)
        .compose(_ -> call.await(log.service().status()))
        .map(status -> {
          String setting = log.service().settings().getOrDefault(LogNode.ARCHIVE, "");
          List<String> paths = Splitter.on(',').omitEmptyStrings().splitToList(setting);
          return Reply.json(new Archive(paths, archiveTrouble(status)));
        });
  }

  /** All of this node's, and then the first few of each other node's, under its name. */
  private List<String> archiveTrouble(ClusterStatus status) {
    List<String> trouble = new ArrayList<>(receipts.history().archiveTrouble());
    for (NodeStatus other : status.getNodesList()) {
      for (String warning : other.getWarningsList()) {
        if (!other.getName().equals(node) && warning.startsWith(LogNode.ARCHIVE_WARNING)) {
          trouble.add(
              "on " + other.getName() + ": " + warning.substring(LogNode.ARCHIVE_WARNING.length()));
        }
      }
    }
    return trouble;
  }

  private Future<Reply> set(ApiCall call, String key, String value, String what) {
    SettingRequest.Builder setting = SettingRequest.newBuilder().setKey(key).setValue(value);
    return log.submit(call, LogClient.once(call).apply(Request.newBuilder().setSetting(setting)))
        .map(_ -> done(call, what));
  }

  private Future<Reply> addNode(ApiCall call) {
    String name = nodeName(call);
    return call.body()
        .map(body -> peerAddress(RequestReader.fields(body, List.of("address"))))
        .compose(at ->
            call.await(log.service().status()).map(status -> checkSigners(status, name)).map(at))
        .compose(at ->
            changeMember(
                call,
                name,
                "added " + name + " at " + at,
                turn -> log.service().addNode(name, at, turn)));
  }

  /** Half may sign, as while a node is added before the one that it replaces is removed. */
  private ClusterStatus checkSigners(ClusterStatus status, String added) {
    int members = status.getNodesCount() + 1;
    if (2 * signer.quorum() < members
        && !signer.isFromBeforeQuorums()
        && status.getNodesList().stream().noneMatch(each -> each.getName().equals(added))) {
      throw NOT_DONE.because(
          "with %s, a minority of %d of the %d nodes could sign a proof. If it replaces a node, remove that first. If the cluster is growing, first run 'fenceline key rotate' and restart each node with its new keys"
              .formatted(added, signer.quorum(), members));
    }
    return status;
  }

  private Future<Reply> removeNode(ApiCall call) {
    String name = nodeName(call);
    return changeMember(
        call, name, "removed " + name, turn -> log.service().removeNode(name, turn));
  }

  /**
   * Claims the turn to change this member, which a late copy of a call cannot do a second time. The
   * leader makes the change only if no later call has claimed it since.
   */
  private Future<Reply> changeMember(
      ApiCall call, String name, String what, Function<String, CompletableFuture<Void>> change) {
    String key = LogClient.keyOf(call);
    String turn = what + " " + (key.isEmpty() ? UUID.randomUUID() : key);
    SettingRequest.Builder claim =
        SettingRequest.newBuilder().setKey(LogNode.MEMBER_TURN + name).setValue(turn);
    return log.submit(call, LogClient.once(call).apply(Request.newBuilder().setSetting(claim)))
        .compose(_ -> call.await(change.apply(turn)).recover(AdminEndpoints::notDone))
        .map(_ -> done(call, what));
  }

  private Future<Reply> compact(ApiCall call) {
    return perform(call, log.service()::compact, "compacted");
  }

  private Future<Reply> backUp(ApiCall call) {
    String storage = call.parameters().text("to").orElse(null);
    if (storage != null) {
      return backUpTo(call, storage);
    }
    boolean withArchive = call.parameters().choice("archive", "true", "false").equals("true");
    return attempt(call, () -> log.service().backUp(withArchive))
        .onSuccess(directory -> note(call, "backed up to " + directory))
        .compose(
            directory -> call.offload(receipts.workers(), () -> describe(directory, directory)));
  }

  /** The nodes then keep old history in that storage too, once for all of its backups. */
  private Future<Reply> backUpTo(ApiCall call, String directory) {
    if (!directory.matches(DIRECTORY)) {
      throw INVALID.because("'to' must be an absolute path with no comma");
    }
    Path storage = valid(() -> Path.of(directory));
    return attempt(call, () -> CompletableFuture.runAsync(() -> requireDirectory(storage), STORAGE))
        .compose(_ -> leaveOtherStorage(call, directory))
        .compose(_ ->
            attempt(
                call,
                () ->
                    CompletableFuture.runAsync(() -> copyWhatIsMissing(storage), STORAGE)
                        .thenCompose(_ -> log.service().backUp(false))
                        .thenApplyAsync(backup -> move(backup, storage), STORAGE)))
        .compose(backup ->
            set(call, LogNode.BACKUPS, directory, "backed up to " + backup)
                .compose(_ -> call.offload(STORAGE, () -> describeStored(backup, storage))));
  }

  /**
   * This comes before the backup, whose restore would otherwise go back to the storage that is
   * left. That one is remembered, since it may be unmounted and have an era's only copy.
   */
  private Future<?> leaveOtherStorage(ApiCall call, String next) {
    String present = log.service().settings().getOrDefault(LogNode.BACKUPS, next);
    if (present.equals(next)) {
      return Future.succeededFuture();
    }
    Set<String> former = new LinkedHashSet<>(formerStorages());
    former.add(present);
    return attempt(
            call, () -> CompletableFuture.runAsync(() -> copyHistoryTo(Path.of(next)), STORAGE))
        .compose(_ ->
            set(
                call,
                LogNode.FORMER_BACKUPS,
                String.join(",", former),
                "left the backup storage " + present))
        .compose(_ -> set(call, LogNode.BACKUPS, next, "set the backup storage to " + next));
  }

  private void copyHistoryTo(Path storage) {
    List<String> places =
        receipts.history().archiveDirectories().stream().map(Path::toString).toList();
    ArchiveList needed = new ArchiveList(places, receipts.history().archivedFiles());
    try {
      needed.setAsideDamagedIn(storage);
      needed.copyInto(storage);
    } catch (IOException e) {
      throw new IllegalStateException("old history could not be copied there: " + e);
    }
  }

  /** Takes it from this node's own copies, or else from the former storages. */
  private void copyWhatIsMissing(Path storage) {
    List<Path> sources = new ArrayList<>(List.of(receipts.history().ownCopies()));
    formerStorages().reversed().forEach(each -> sources.add(ArchiveList.copiesIn(Path.of(each))));
    List<ArchivedFile> files = receipts.history().archivedFiles();
    try {
      for (Path source : sources) {
        var there = new ArchiveList(List.of(source.toString()), files);
        if (there.missingFrom(List.of(ArchiveList.copiesIn(storage))).isEmpty()) {
          return;
        }
        there.copyInto(storage);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<String> formerStorages() {
    return Splitter.on(',')
        .omitEmptyStrings()
        .splitToList(log.service().settings().getOrDefault(LogNode.FORMER_BACKUPS, ""));
  }

  /** Until the setting changed, the nodes may have moved more eras to the former storage. */
  private Reply describeStored(Path backup, Path storage) {
    try {
      ArchiveList.read(backup).copyInto(storage);
      return describe(backup, storage);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void requireDirectory(Path storage) {
    if (!Files.isDirectory(storage)) {
      throw new IllegalArgumentException(storage + " is not a directory on " + node);
    }
  }

  private static Path move(Path backup, Path storage) {
    try {
      return Backups.moveInto(backup, storage);
    } catch (IOException e) {
      LOG.warn("cannot move a backup to {}", storage, e);
      throw new IllegalStateException(
          "the backup stays in " + backup + ", since it could not be moved: " + e);
    }
  }

  private Reply describe(Path backup, Path withCopies) {
    try {
      ArchiveList archive = ArchiveList.read(backup);
      return Reply.json(
          new Backup(
              backup.toString(),
              archive.missingFrom(List.of(ArchiveList.copiesIn(withCopies))).stream()
                  .map(ArchivedFile::name)
                  .toList(),
              receipts.history().mending().describeLoss().orElse(null),
              archive.describeUnsound().orElse(null)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Future<Reply> perform(ApiCall call, Supplier<CompletableFuture<Void>> work, String what) {
    return attempt(call, work).map(_ -> done(call, what));
  }

  /** Work that is no log entry itself waits until a commit has shown that the token is good. */
  private <T> Future<T> attempt(ApiCall call, Supplier<CompletableFuture<T>> work) {
    return receipts
        .upToDate(call)
        .compose(_ -> call.await(work.get()).recover(AdminEndpoints::notDone));
  }

  private static <T> Future<T> notDone(Throwable cause) {
    return Future.failedFuture(
        NOT_DONE.because(String.valueOf(Throwables.getRootCause(cause).getMessage())));
  }

  public static Reply done(ApiCall call, String what) {
    note(call, what);
    return Reply.json(Map.of("done", what));
  }

  static void note(ApiCall call, String what) {
    LOG.atInfo().addKeyValue("by", call.token()).addKeyValue("done", what).log("Administration");
  }

  private static String nodeName(ApiCall call) {
    return valid(() -> Identity.checkName(call.variable()));
  }

  private static String peerAddress(RequestFields fields) {
    return valid(() -> Addresses.format(Addresses.parse(fields.requiredText("address"))));
  }
}
