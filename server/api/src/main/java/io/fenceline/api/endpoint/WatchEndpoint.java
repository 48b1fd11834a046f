package io.fenceline.api.endpoint;

import static io.fenceline.api.http.Problems.valid;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fenceline.api.Apps;
import io.fenceline.api.Role;
import io.fenceline.api.http.Access;
import io.fenceline.api.http.ApiCall;
import io.fenceline.api.http.Endpoint;
import io.fenceline.api.http.Reply;
import io.fenceline.api.http.RequestFields;
import io.fenceline.api.http.RequestKind;
import io.fenceline.api.watch.Audience;
import io.fenceline.api.watch.Beat;
import io.fenceline.api.watch.Cursor;
import io.fenceline.api.watch.Pager;
import io.fenceline.client.Change;
import io.fenceline.history.Changes.Reach;
import io.fenceline.history.History;
import io.vertx.core.Future;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The stream of changes, as pages that a reader waits for. A node keeps nothing of a reader between
 * its calls, so it can go on at any node, and a slow one costs only its last reply.
 *
 * <p>Readers near the head share one {@link Pager}, and those far behind another, which may have to
 * wait for the archive.
 */
public final class WatchEndpoint {
  private static final int USUAL_PAGE = 1_000;

  private record Lane(Pager pager, Executor workers) {}

  private record Ask(ApiCall call, Audience audience, int limit, int waitMillis) {}

  /** A reply, or else how far a reader has come that waits on. */
  private record Step(@Nullable Reply reply, Cursor next) {}

  private final History history;
  private final Access access;
  private final Beat beat;
  private final Lane near;
  private final Lane far;

  public WatchEndpoint(History history, Access access, Executor near, Executor far) {
    this.history = history;
    this.access = access;
    this.beat = new Beat(access.service(), history);
    this.near = new Lane(new Pager(history), near);
    this.far = new Lane(new Pager(history), far);
  }

  public Endpoint endpoint() {
    return Endpoint.of("POST /v1/watch?wait", Set.of(Role.AUDIT), RequestKind.WATCH, this::watch);
  }

  private Future<Reply> watch(ApiCall call) {
    int waitMillis = call.parameters().waitMillis();
    return call.body()
        .compose(body -> {
          RequestFields fields = RequestReader.fields(body, List.of("app", "after", "limit"));
          int limit = (int) fields.number("limit", 1, Change.MAX_PAGE, USUAL_PAGE);
          String after = fields.text("after").orElse("");
          // A wait from now that failed would be repeated from a later now, and miss what came
          // between. Nor has its page any of the events that come while it is made.
          Ask ask =
              after.equals(Change.NOW)
                  ? new Ask(call, audience(call, fields), 0, 0)
                  : new Ask(call, audience(call, fields), limit, waitMillis);
          // One that is catching up needs nothing newer, and must not be held to the beat.
          return (isFarBehind(after) ? Future.succeededFuture() : upToDate(call))
              .compose(_ -> read(ask, Cursor.of(after, history.reach())));
        });
  }

  private static Audience audience(ApiCall call, RequestFields fields) {
    Apps allowed = call.token().apps();
    fields.text("app").ifPresent(allowed::require);
    return new Audience(
        fields.text("app").map(app -> valid(() -> Apps.only(List.of(app)))).orElse(allowed),
        allowed.isConfined());
  }

  private boolean isFarBehind(String after) {
    Reach reach = history.reach();
    if (reach.lives().isEmpty()) {
      return false;
    }
    Cursor cursor = Cursor.of(after, reach);
    return isFarBehind(cursor)
        && reach.lives().stream().anyMatch(life -> life.cluster().equals(cursor.cluster()));
  }

  private boolean isFarBehind(Cursor cursor) {
    return history.position() - cursor.position() > Pager.POSITIONS_KEPT;
  }

  private Future<Void> upToDate(ApiCall call) {
    return call.await(beat.next())
        .map(nanos -> {
          access.confirmedAt(call, nanos);
          return null;
        });
  }

  private Future<Reply> read(Ask ask, Cursor from) {
    Lane lane = isFarBehind(from) ? far : near;
    return ask.call
        .offload(lane.workers, () -> step(lane.pager, ask, from))
        .compose(step ->
            step.reply != null
                ? Future.succeededFuture(step.reply)
                : upToDate(ask.call).compose(_ -> read(ask, step.next)));
  }

  private static Step step(Pager pager, Ask ask, Cursor from) {
    Pager.Read read = pager.read(from, ask.audience, ask.limit);
    boolean due = read.news() || NANOSECONDS.toMillis(ask.call.elapsedNanos()) >= ask.waitMillis;
    return new Step(due ? Reply.json(read.page()) : null, read.next());
  }
}
