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
import io.fenceline.log.LogNode;
import io.fenceline.protocol.Identity;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.SettingRequest;
import io.vertx.core.Future;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Membership, the archive, backups and compaction. Each is logged with who asked for it. */
public record AdminEndpoints(LogClient log, HistoryReader receipts) {
  private static final Logger LOG = LoggerFactory.getLogger(AdminEndpoints.class);

  public List<Endpoint> all() {
    Set<Role> roles = Set.of(Role.ADMIN);
    return List.of(
        Endpoint.of("PUT /v1/nodes/{name}", roles, RequestKind.ADMIN, this::addNode),
        Endpoint.of("DELETE /v1/nodes/{name}", roles, RequestKind.ADMIN, this::removeNode),
        Endpoint.of("PUT /v1/archive", roles, RequestKind.ADMIN, this::setArchive),
        Endpoint.of("GET /v1/archive", roles, RequestKind.ADMIN, this::archive),
        Endpoint.of("POST /v1/backups", roles, RequestKind.ADMIN, this::backUp),
        Endpoint.of("POST /v1/compactions", roles, RequestKind.ADMIN, this::compact));
  }

  private Future<Reply> setArchive(ApiCall call) {
    return call.body()
        .map(body -> RequestReader.texts(body, "directories"))
        .compose(directories -> {
          if (!directories.stream().allMatch(path -> path.matches("/[^,\\p{Cntrl}]*"))) {
            throw INVALID.because("each directory must be an absolute path with no comma");
          }
          String value = String.join(",", directories);
          return set(call, LogNode.ARCHIVE, value, "set the archive to " + directories);
        });
  }

  private Future<Reply> archive(ApiCall call) {
    return receipts
        .upToDate(call)
        .map(_ -> log.service().settings().getOrDefault(LogNode.ARCHIVE, ""))
        .map(Splitter.on(',').omitEmptyStrings()::splitToList)
        .map(paths -> Reply.json(new Archive(paths, receipts.history().archiveTrouble())));
  }

  private Future<Reply> set(ApiCall call, String key, String value, String what) {
    SettingRequest.Builder setting = SettingRequest.newBuilder().setKey(key).setValue(value);
    return log.submit(call, Request.newBuilder().setSetting(setting)).map(_ -> done(call, what));
  }

  private Future<Reply> addNode(ApiCall call) {
    String name = nodeName(call);
    return call.body()
        .map(body -> peerAddress(RequestReader.fields(body, List.of("address"))))
        .compose(at ->
            perform(call, () -> log.service().addNode(name, at), "added " + name + " at " + at));
  }

  private Future<Reply> removeNode(ApiCall call) {
    String name = nodeName(call);
    return perform(call, () -> log.service().removeNode(name), "removed " + name);
  }

  private Future<Reply> compact(ApiCall call) {
    return perform(call, log.service()::compact, "compacted");
  }

  private Future<Reply> backUp(ApiCall call) {
    return attempt(call, log.service()::backUp)
        .onSuccess(directory -> note(call, "backed up to " + directory))
        .compose(directory -> call.offload(receipts.workers(), () -> describe(directory)));
  }

  private static Reply describe(Path backup) {
    try {
      List<String> needed =
          ArchiveList.read(backup).files().stream().map(ArchivedFile::name).toList();
      return Reply.json(new Backup(backup.toString(), needed));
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

  static Reply done(ApiCall call, String what) {
    note(call, what);
    return Reply.json(Map.of("done", what));
  }

  private static void note(ApiCall call, String what) {
    LOG.atInfo().addKeyValue("by", call.token()).addKeyValue("done", what).log("Administration");
  }

  private static String nodeName(ApiCall call) {
    return valid(() -> Identity.checkName(call.variable()));
  }

  private static String peerAddress(RequestFields fields) {
    return valid(() -> Addresses.format(Addresses.parse(fields.requiredText("address"))));
  }
}
