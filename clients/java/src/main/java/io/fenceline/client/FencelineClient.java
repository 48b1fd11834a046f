package io.fenceline.client;

import static io.fenceline.client.Exchange.WAIT;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.receipt.Checkpoint;
import io.fenceline.receipt.ConsistencyProof;
import io.fenceline.receipt.Declaration;
import io.fenceline.receipt.Manifest;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.RollCall;
import io.fenceline.receipt.Target;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.security.PublicKey;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The Java client of the HTTP API. Make one and share it between threads.
 *
 * {@snippet :
 * try (FencelineClient client = FencelineClient.open(Path.of("client.json"))) {
 *   Receipt receipt = client.revoke(Targets.grant("patient-7", "sleep-app", "labs")).await();
 * }
 * }
 *
 * <p>It keeps a connection to every node, uses the leader, fails over by itself and honours retry
 * hints, until the {@link Profile}'s patience runs out. Futures fail with a {@link
 * FencelineException}. They complete on the client's own threads, so their callbacks must not
 * block.
 */
public final class FencelineClient implements AutoCloseable {

  private final Transport transport;

  private FencelineClient(Transport transport) {
    this.transport = transport;
  }

  /** Starts to connect, and returns without waiting for any node. */
  public static FencelineClient open(Profile profile) throws IOException {
    FencelineClient client = new FencelineClient(new Transport(profile));
    client.transport.token.start(client::askForRenewal);
    return client;
  }

  public static FencelineClient open(Path profileFile) throws IOException {
    return open(Profile.read(profileFile));
  }

  /**
   * Blocks for the result of any method here.
   *
   * @throws FencelineException if it was refused, or the profile's patience ran out
   */
  public static <T> T await(CompletableFuture<T> result) {
    try {
      return result.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** Revokes a grant or a wider target: see {@link Targets}. The receipt says what that ended. */
  public Revocation<Receipt> revoke(Target target) {
    return revoke(target, UUID.randomUUID().toString());
  }

  /**
   * The same requester's same key gives the first receipt again, and revokes nothing more, even if
   * the target has been granted since: see {@link Accepted#liveAgain}.
   */
  public Revocation<Receipt> revoke(Target target, String idempotencyKey) {
    return revoke(target, idempotencyKey, null);
  }

  /** The same, filed under a case unless that is null. One with a case is sent by itself. */
  public Revocation<Receipt> revoke(
      Target target, String idempotencyKey, @Nullable String caseReference) {
    return revoke(target, "", idempotencyKey, caseReference);
  }

  /**
   * For a revoke that is sent late, and must not end a newer grant. It fails with {@link
   * Problem.Kind#NOT_DONE}, and changes nothing, if the target covers a live grant other than the
   * one that it names with this ticket. A key that has been used gives its first receipt all the
   * same.
   *
   * @param ticket or {@link ApiProtocol#NO_TICKET}
   */
  public Revocation<Receipt> revokeOnly(
      Target target, String ticket, String idempotencyKey, @Nullable String caseReference) {
    return revoke(target, requireTicket(ticket), idempotencyKey, caseReference);
  }

  /** As {@link #revokeOnly}, but it yields the receipt as soon as the log has accepted it. */
  public CompletableFuture<Receipt> beginRevokeOnly(
      Target target, String ticket, String idempotencyKey, @Nullable String caseReference) {
    String uri =
        "/v1/revokes?only="
            + segment(requireTicket(ticket))
            + Exchange.parameter("case", Objects.requireNonNullElse(caseReference, ""));
    Exchange request = Exchange.post(uri, Bodies.of(target)).withKey(idempotencyKey);
    return quick(query(request, Receipt.class).namingItsKey());
  }

  private static String requireTicket(String ticket) {
    if (ticket.isEmpty()) {
      throw new IllegalArgumentException("the ticket is empty");
    }
    return ticket;
  }

  private Revocation<Receipt> revoke(
      Target target, String only, String idempotencyKey, @Nullable String caseReference) {
    if (caseReference == null) {
      Revocation<Receipt> revocation = Revocation.open(idempotencyKey);
      transport.revokes.submit(new SingleRevoke(target, only, revocation));
      return revocation;
    }
    Revocation<Accepted> batch =
        revokeBatch(
            List.of(target), Exchange.parameter("only", only), idempotencyKey, caseReference);
    return new Revocation<>(
        idempotencyKey,
        batch.accepted(),
        batch.complete().thenCompose(done -> onceAccepted(done.first())));
  }

  /**
   * Revokes up to {@link ApiProtocol#MAX_BATCH} targets, all or none. Each gets its own receipt.
   */
  public Revocation<Accepted> revokeBatch(List<Target> targets) {
    return revokeBatch(targets, UUID.randomUUID().toString());
  }

  public Revocation<Accepted> revokeBatch(List<Target> targets, String idempotencyKey) {
    return revokeBatch(targets, idempotencyKey, null);
  }

  /** The same, filed under a case unless that is null. */
  public Revocation<Accepted> revokeBatch(
      List<Target> targets, String idempotencyKey, @Nullable String caseReference) {
    return revokeBatch(targets, "", idempotencyKey, caseReference);
  }

  /**
   * The same under the key of a token of another name, so that only one of the two requests acts.
   * The key must begin with {@link ApiProtocol#KEY_OF_FILES}, and this token needs the role audit.
   */
  public Revocation<Accepted> revokeBatchFor(
      String keyOwner,
      List<Target> targets,
      String idempotencyKey,
      @Nullable String caseReference) {
    String owner = Exchange.parameter("key_owner", keyOwner);
    return revokeBatch(targets, owner, idempotencyKey, caseReference);
  }

  /**
   * Only stops the grant requests that are on their way. It fails with {@link
   * Problem.Kind#NOT_DONE}, and changes nothing, if any target covers a live grant.
   */
  public Revocation<Accepted> revokeBatchUnlessLive(
      List<Target> targets, String idempotencyKey, @Nullable String caseReference) {
    return revokeBatchOnly(targets, ApiProtocol.NO_TICKET, idempotencyKey, caseReference);
  }

  /** A batch that the log refuses whole if {@link #revokeOnly} would refuse any of its targets. */
  public Revocation<Accepted> revokeBatchOnly(
      List<Target> targets, String ticket, String idempotencyKey, @Nullable String caseReference) {
    String only = Exchange.parameter("only", requireTicket(ticket));
    return revokeBatch(targets, only, idempotencyKey, caseReference);
  }

  private Revocation<Accepted> revokeBatch(
      List<Target> targets,
      String parameters,
      String idempotencyKey,
      @Nullable String caseReference) {
    String filed = caseReference == null ? "" : "&case=" + segment(caseReference);
    RevokeCall<Accepted> call =
        new RevokeCall<>(
            Exchange.revoke(
                "/v1/revokes/batch?" + WAIT + filed + parameters,
                Bodies.targets("targets", targets),
                idempotencyKey),
            Revocation.open(idempotencyKey),
            accepted -> rangeWait(accepted.first(), accepted.last()),
            (accepted, reply) ->
                Optional.of(accepted)
                    .filter(unused -> ApiProtocol.decode(reply, Completion.class).complete()));
    transport.bulk.submit(call, Route.HEALTHY);
    return call.revocation();
  }

  /**
   * Stops access by a revoke's deadline, and ends nothing. It yields the complete receipt, whose id
   * is the hold's.
   */
  public CompletableFuture<Receipt> hold(Target target, String caseReference, String reason) {
    return hold(target, caseReference, reason, UUID.randomUUID().toString());
  }

  /**
   * The same key gives the first hold again. If that has been closed, it fails with {@link
   * Problem.Kind#NOT_DONE}.
   */
  public CompletableFuture<Receipt> hold(
      Target target, String caseReference, String reason, String idempotencyKey) {
    return beginHold(target, caseReference, reason, idempotencyKey).thenCompose(this::onceAccepted);
  }

  /** As {@link #hold}, but it yields the hold's id as soon as the log has accepted it. */
  public CompletableFuture<Long> beginHold(
      Target target, String caseReference, String reason, String idempotencyKey) {
    byte[] body = Bodies.hold(target, caseReference, reason, null);
    return accepted(Exchange.post("/v1/holds", body).withKey(idempotencyKey));
  }

  /**
   * As {@link #beginHold}, for one grant as the caller last saw it. It fails with {@link
   * Problem.Kind#NOT_DONE} if that has been revoked since, so a late call holds no newer grant.
   */
  public CompletableFuture<Long> beginHoldIn(
      Target grant, int epoch, String caseReference, String reason, String idempotencyKey) {
    byte[] body = Bodies.hold(grant, caseReference, reason, epoch);
    return accepted(Exchange.post("/v1/holds", body).withKey(idempotencyKey));
  }

  /** Revokes a whole app, and refuses it new grants until the receipt's id is {@link #lift}ed. */
  public CompletableFuture<Receipt> revokeAndBar(
      String app, String caseReference, String reason, String idempotencyKey) {
    byte[] body = Bodies.hold(Targets.app(app), caseReference, reason, null);
    return completed(Exchange.post("/v1/bars", body).withKey(idempotencyKey));
  }

  /** Closes one hold or bar. A repeat gives the first receipt. The reason may be empty. */
  public CompletableFuture<Receipt> lift(long hold, String reason) {
    return beginLift(hold, reason).thenCompose(this::onceAccepted);
  }

  /** As {@link #lift}, but it yields the receipt's id as soon as the log has accepted it. */
  public CompletableFuture<Long> beginLift(long hold, String reason) {
    return accepted(Exchange.post("/v1/holds/lift", Bodies.closing(hold, reason)));
  }

  /** Revokes a hold's target and closes the hold in one step, so that access never returns. */
  public CompletableFuture<Receipt> revokeHeld(long hold, String reason) {
    return completed(Exchange.post("/v1/holds/revoke", Bodies.closing(hold, reason)));
  }

  /** As {@link #revokeHeld} for the hold of a whole app, with the bar of {@link #revokeAndBar}. */
  public CompletableFuture<Receipt> revokeAndBarHeld(long hold, String reason) {
    return completed(Exchange.post("/v1/holds/revoke?bar=true", Bodies.closing(hold, reason)));
  }

  private CompletableFuture<Receipt> completed(Exchange request) {
    return accepted(request).thenCompose(this::onceAccepted);
  }

  private CompletableFuture<Receipt> onceAccepted(long id) {
    return quick(
        receiptWait(id)
            .advising("the request was accepted as receipt " + id + ", which is not yet complete"));
  }

  private static Query<Receipt> receiptWait(long id) {
    return query(Exchange.receiptWait(id), Receipt.class).until(Receipt::isComplete);
  }

  private CompletableFuture<Long> accepted(Exchange request) {
    return quick(query(request, Receipt.class).namingItsKey()).thenApply(Receipt::id);
  }

  /**
   * All open holds that name a patient. It fails with {@link Problem.Kind#HOLDS_OFF} if there can
   * be none yet.
   */
  public CompletableFuture<List<Hold>> holdsOf(String patient) {
    return holdsOf(patient, 0, new ArrayList<>());
  }

  private CompletableFuture<List<Hold>> holdsOf(String patient, long after, List<Hold> found) {
    byte[] body = ApiProtocol.encode(Map.of("patient", patient, "after", after));
    return bulk(query(Exchange.post("/v1/holds/list", body), Hold.Page.class))
        .thenCompose(page -> {
          found.addAll(page.holds());
          Long next = page.next();
          return next == null
              ? CompletableFuture.completedFuture(found)
              : holdsOf(patient, next, found);
        });
  }

  /**
   * A page of the open holds and bars with ids above {@code after}, of one case unless that is
   * null.
   */
  public CompletableFuture<Hold.Page> holds(long after, @Nullable String caseReference) {
    return bulk(
        query(
            Exchange.post("/v1/holds/list", Bodies.holdsAfter(after, caseReference)),
            Hold.Page.class));
  }

  /**
   * Lets a cluster from before 0.5.0 take holds. From then on no older agent or guard gets a lease,
   * and that cannot be undone.
   */
  public CompletableFuture<Void> declareFleetUpgraded() {
    return act(Exchange.of(HttpMethod.PUT, "/v1/fleet-upgraded"), Route.HEALTHY);
  }

  /** What {@link #revokeBatch} would end now. It changes nothing. */
  public CompletableFuture<Preview> preview(List<Target> targets) {
    byte[] body = Bodies.targets("targets", targets);
    return bulk(query(Exchange.post("/v1/revokes/preview", body), Preview.class));
  }

  /** All that a patient has ever granted, to every app or to the one that the target names. */
  public CompletableFuture<List<ListedGrant>> grantsOf(Target patient) {
    record Listed(List<ListedGrant> grants) {}
    return bulk(query(Exchange.post("/v1/grants/list", Bodies.of(patient)), Listed.class))
        .thenApply(Listed::grants);
  }

  /** As {@link #grantsOf}, with every revoke that ended each grant. It needs the role audit. */
  public CompletableFuture<GrantHistory> grantHistory(Target patient) {
    Exchange request = Exchange.slowPost("/v1/grants/history", Bodies.of(patient));
    return bulk(query(request, GrantHistory.class));
  }

  /**
   * Grants, and yields the ticket. If the grant is in another epoch, this fails with {@link
   * Problem.Kind#EPOCH_MISMATCH} and the problem has the current one.
   */
  public CompletableFuture<String> grant(Grant grant) {
    return grantState(grant).thenApply(state -> Objects.requireNonNull(state.ticket()));
  }

  /** As {@link #grant}, with the end that the grant then has. */
  public CompletableFuture<GrantState> grantState(Grant grant) {
    return new GrantCalls(this, Hold.OF_CONNECTORS).one(new GrantCalls.Item(grant, 0));
  }

  /**
   * Grants up to {@link ApiProtocol#MAX_BATCH} items. A bulk load is quicker without the tickets.
   */
  public CompletableFuture<Granted> grantBatch(List<Grant> grants, boolean withTickets) {
    return grantBatch(grants, withTickets, Hold.OF_CONNECTORS);
  }

  /** The same, but it closes only the holds of these among {@link Hold#OF_CONNECTORS}. */
  public CompletableFuture<Granted> grantBatch(
      List<Grant> grants, boolean withTickets, Set<String> closedCases) {
    return new GrantCalls(this, closedCases).batch(grants, withTickets, null);
  }

  /** The same, but the same grants under the same key move no end a second time. */
  public CompletableFuture<Granted> grantBatch(
      List<Grant> grants, boolean withTickets, Set<String> closedCases, String idempotencyKey) {
    return new GrantCalls(this, closedCases).batch(grants, withTickets, idempotencyKey);
  }

  /** A grant's epoch and ticket. */
  public CompletableFuture<GrantState> lookUp(Target grant) {
    Query<GrantState> query =
        query(Exchange.post("/v1/lookups", Bodies.of(grant)).asLine("lookup"), GrantState.class);
    submit(GrantGroupCall.ofLookup(query));
    return query.result();
  }

  public CompletableFuture<List<GrantState>> lookUpBatch(List<Target> grants) {
    record Found(List<GrantState> grants) {}
    byte[] body = Bodies.targets("grants", grants);
    return bulk(query(Exchange.post("/v1/lookups/batch", body), Found.class))
        .thenApply(Found::grants);
  }

  /** For {@code fenceline-fhir}: the records under up to 50 keys. */
  public CompletableFuture<List<ConsentRecord>> readConsentRecords(List<String> keys) {
    record Found(List<ConsentRecord> records) {}
    byte[] body = ApiProtocol.encode(Map.of("keys", keys));
    return bulk(query(Exchange.post("/v1/consent-records/read", body), Found.class))
        .thenApply(Found::records);
  }

  /** For {@code fenceline-fhir}: writes each that is still at its revision, and says which. */
  public CompletableFuture<List<Boolean>> writeConsentRecords(List<ConsentRecord> records) {
    record Write(String key, long revision, String value) {}
    record Result(List<Boolean> written) {}
    var writes = records.stream().map(one -> new Write(one.key(), one.revision(), one.value()));
    byte[] body = ApiProtocol.encode(Map.of("records", writes.toList()));
    return bulk(query(Exchange.post("/v1/consent-records/write", body), Result.class))
        .thenApply(Result::written);
  }

  /** The compact receipt as it stands now, which may be pending. */
  public CompletableFuture<Receipt> receipt(long id) {
    return quick(query(Exchange.get("/v1/receipts/" + id), Receipt.class));
  }

  /** The compact receipt, once it is complete. */
  public CompletableFuture<Receipt> completeReceipt(long id) {
    return quick(receiptWait(id));
  }

  /**
   * Where a revoke stands, once it has taken effect on every host that is not silent. A silent host
   * delays {@link #completeReceipt} by up to 4.4 s, and this by up to 0.5 s.
   */
  public CompletableFuture<Standing> standing(long id) {
    Exchange wait = Exchange.waiting("/v1/standings/" + id + "?" + WAIT);
    return quick(query(wait, Standing.class).until(Standing::awaitsOnlySilentHosts));
  }

  /** The receipt with every component and, if it is complete, its proof. */
  public CompletableFuture<Receipt> fullReceipt(long id) {
    return bulk(query(fullReceiptRequest(id), Receipt.class));
  }

  /** The full receipt as the node wrote it, to keep or to verify. */
  public CompletableFuture<byte[]> receiptFile(long id) {
    return bulk(new Query<>(fullReceiptRequest(id), Function.identity()));
  }

  /**
   * Which components themselves confirmed a revoke. It comes about a second after the revoke. A
   * receipt from before an upgrade or a restore may have none: {@link Problem.Kind#NOT_FOUND}.
   */
  public CompletableFuture<RollCall> rollCall(long id) {
    return bulk(query(Exchange.waiting("/v1/roll-calls/" + id), RollCall.class));
  }

  /** The roll call as the node wrote it, to keep or to verify. */
  public CompletableFuture<byte[]> rollCallFile(long id) {
    return bulk(new Query<>(Exchange.waiting("/v1/roll-calls/" + id), Function.identity()));
  }

  /** Completes once every receipt from {@code first} to {@code last} is complete. */
  public CompletableFuture<Completion> completion(long first, long last) {
    return quick(query(rangeWait(first, last), Completion.class).until(Completion::complete));
  }

  /** Sums up at most {@link ApiProtocol#MAX_BATCH} receipts as they stand now. */
  public CompletableFuture<Summary> summary(long first, long last) {
    return bulk(query(Exchange.get("/v1/summary?first=" + first + "&last=" + last), Summary.class));
  }

  /**
   * The next page of the stream of changes. It needs the role audit, and fails with {@link
   * Problem.Kind#GONE} for a cursor from lost history.
   *
   * @param app null for all that the token may see
   * @param after the last page's cursor, {@link Change#NOW}, or null for the beginning
   * @param wait whether to wait up to 10 s for an event, or for one to become complete
   */
  public CompletableFuture<Change.Page> changes(
      @Nullable String app, @Nullable String after, boolean wait) {
    return changes(app, after, wait, Change.MAX_PAGE);
  }

  /** The same, with at most {@code limit} receipts on the page. */
  public CompletableFuture<Change.Page> changes(
      @Nullable String app, @Nullable String after, boolean wait, int limit) {
    record Ask(@Nullable String app, @Nullable String after, int limit) {}
    byte[] body = ApiProtocol.encode(new Ask(app, after, limit));
    return bulk(
        query(Exchange.slowPost("/v1/watch" + (wait ? "?" + WAIT : ""), body), Change.Page.class));
  }

  /** The declared stores, and the records of their erasure. */
  public Stores stores() {
    return new Stores(this);
  }

  /** One page of receipts. It reflects every revoke that was accepted before this call. */
  public CompletableFuture<Search.Page> search(Search search) {
    return bulk(query(Exchange.post("/v1/searches", Bodies.of(search)), Search.Page.class));
  }

  public CompletableFuture<Registry> registry() {
    return bulk(query(Exchange.get("/v1/registry"), Registry.class));
  }

  public CompletableFuture<Registry> registry(long version) {
    return bulk(query(Exchange.get("/v1/registry?version=" + version), Registry.class));
  }

  /** Replaces the list of components that must be registered. An empty one declares none. */
  public CompletableFuture<Void> declare(List<Declaration> declared) {
    return act(
        Exchange.put("/v1/declarations", ApiProtocol.encode(Map.of("declared", declared))).once(),
        Route.HEALTHY);
  }

  /**
   * The file that proves every revoke of a case or of a range of time, once all are complete. Read
   * it with {@link io.fenceline.receipt.BundleVerifier}. A large one takes seconds to make.
   */
  public CompletableFuture<byte[]> bundleFile(Manifest.Selection selection) {
    return bulk(
        new Query<>(
            Exchange.slowPost("/v1/bundles", ApiProtocol.encode(selection)), Function.identity()));
  }

  /**
   * The first part of a selection that is too large for one bundle. If it has more than about so
   * many revokes, the bundle's own selection ends sooner, and the next part is from that time.
   */
  public CompletableFuture<byte[]> bundleFile(Manifest.Selection selection, int revokes) {
    Exchange part =
        Exchange.slowPost("/v1/bundles?limit=" + revokes, ApiProtocol.encode(selection));
    return bulk(new Query<>(part, Function.identity()));
  }

  /** One page of a list of the affected. Any node can give the next. */
  public CompletableFuture<Affected.Page> affected(Affected list) {
    return bulk(
        query(Exchange.slowPost("/v1/affected", ApiProtocol.encode(list)), Affected.Page.class));
  }

  public CompletableFuture<Checkpoint.Signed> checkpoint() {
    return quick(query(Exchange.get("/v1/checkpoint"), Checkpoint.Signed.class));
  }

  /** Proves that the history of size {@code to} extends that of size {@code from}. */
  public CompletableFuture<ConsistencyProof> consistency(long from, long to) {
    String uri = "/v1/consistency?from=" + from + "&to=" + to;
    return quick(query(Exchange.get(uri), ConsistencyProof.class));
  }

  /** The text of the public key file. An auditor should rather get it from a source they trust. */
  public CompletableFuture<String> publicKey() {
    return quick(new Query<>(Exchange.get("/v1/public-key"), text -> new String(text, UTF_8)));
  }

  /** The leader's view, or failing that the view of any node that answers. */
  public CompletableFuture<Status> status() {
    return send(transport.quick, query(Exchange.get("/v1/status"), Status.class), Route.ANY);
  }

  /** The Prometheus text of the node with this name or API address. */
  public CompletableFuture<String> metrics(String node) {
    Query<String> query = new Query<>(Exchange.get("/metrics"), text -> new String(text, UTF_8));
    return send(transport.quick, query, new Route.Only(node));
  }

  /**
   * Withdraws a token, or a host's or a node's credential, by its id and for good. An id that the
   * cluster does not know is barred too, and this then fails with {@link Problem.Kind#NOT_FOUND}.
   */
  public CompletableFuture<Void> withdraw(String id) {
    return act(Exchange.of(HttpMethod.PUT, "/v1/withdrawals/" + segment(id)), Route.HEALTHY);
  }

  /**
   * Has this client's token renewed now, if half of its life is over, and saves it in its file. The
   * client does that by itself while it is open.
   */
  public IssuedToken renewToken() throws IOException {
    String old = transport.token.token();
    IssuedToken renewed = await(askForRenewal());
    transport.token.replace(old, renewed.token());
    return renewed;
  }

  private CompletableFuture<IssuedToken> askForRenewal() {
    return quick(query(Exchange.of(HttpMethod.POST, "/v1/tokens/renewal"), IssuedToken.class));
  }

  /** A join token, with which this one host can {@link #enrol} once. */
  public CompletableFuture<IssuedToken> inviteHost(String host, Duration lifetime) {
    return invite("host", host, lifetime);
  }

  /** A join token for any number of hosts, which are named after the pool and their keys. */
  public CompletableFuture<IssuedToken> invitePool(String pool, Duration lifetime) {
    return invite("pool", pool, lifetime);
  }

  private CompletableFuture<IssuedToken> invite(String what, String name, Duration lifetime) {
    byte[] body = ApiProtocol.encode(Map.of(what, name, "seconds", lifetime.toSeconds()));
    return quick(query(Exchange.post("/v1/join-tokens", body), IssuedToken.class));
  }

  /** Has a host's key certified. The profile's token must be that host's join token. */
  public CompletableFuture<Enrolment> enrol(PublicKey key) {
    byte[] body =
        ApiProtocol.encode(
            Map.of("public_key", Base64.getEncoder().encodeToString(key.getEncoded())));
    return quick(query(Exchange.post("/v1/enrolments", body), Enrolment.class));
  }

  /** The hosts' credentials that the log has a record of, withdrawn or not. */
  public CompletableFuture<List<KnownHost>> knownHosts() {
    record Listed(List<KnownHost> hosts) {}
    return bulk(query(Exchange.get("/v1/credentials"), Listed.class)).thenApply(Listed::hosts);
  }

  /** By id, the RFC 3339 time at which each token ends, if the log has a record of that. */
  public CompletableFuture<Map<String, String>> tokenEnds() {
    record Listed(Map<String, String> ends) {}
    return bulk(query(Exchange.get("/v1/tokens"), Listed.class)).thenApply(Listed::ends);
  }

  /** The ids of all that has been withdrawn. */
  public CompletableFuture<List<String>> withdrawals() {
    record Listed(List<String> withdrawn) {}
    return bulk(query(Exchange.get("/v1/withdrawals"), Listed.class)).thenApply(Listed::withdrawn);
  }

  /**
   * Ends a {@linkplain Status#timeInDoubt doubt about the time}, and so revokes the grants that are
   * held at ends which have come. It is refused unless the log's clocks are within a minute of
   * this.
   *
   * @param trueTime from a source other than those clocks
   */
  public CompletableFuture<Void> confirmTime(Instant trueTime) {
    byte[] body = ApiProtocol.encode(Map.of("time", trueTime.toString()));
    return act(Exchange.put("/v1/time", body), Route.HEALTHY);
  }

  /** Adds a running node that was started to join. */
  public CompletableFuture<Void> addNode(String name, String peerAddress) {
    byte[] body = ApiProtocol.encode(Map.of("address", peerAddress));
    return act(Exchange.put("/v1/nodes/" + segment(name), body).once(), Route.HEALTHY);
  }

  public CompletableFuture<Void> removeNode(String name) {
    return act(Exchange.of(HttpMethod.DELETE, "/v1/nodes/" + segment(name)).once(), Route.HEALTHY);
  }

  /**
   * Has the log give that host no further lease, until {@link #readmit}. It keeps its credential.
   */
  public CompletableFuture<Void> setAside(String host) {
    return act(Exchange.of(HttpMethod.PUT, "/v1/set-aside/" + segment(host)).once(), Route.HEALTHY);
  }

  public CompletableFuture<Void> readmit(String host) {
    return act(
        Exchange.of(HttpMethod.DELETE, "/v1/set-aside/" + segment(host)).once(), Route.HEALTHY);
  }

  /** Sets the directories, the same on every node, that old history moves to. */
  public CompletableFuture<Void> setArchive(List<String> directories) {
    byte[] body = ApiProtocol.encode(Map.of("directories", directories));
    return act(Exchange.put("/v1/archive", body).once(), Route.HEALTHY);
  }

  /** The times between which each restore has dropped the history, oldest first. */
  public CompletableFuture<List<HistoryGap>> restores() {
    record Listed(List<HistoryGap> restores) {}
    return quick(query(Exchange.get("/v1/restores"), Listed.class)).thenApply(Listed::restores);
  }

  /** The last recovery, unless there has been none since the cluster was founded or restored. */
  public CompletableFuture<Optional<Recovered>> recovery() {
    return quick(query(Exchange.get("/v1/recovery"), Recovered.Last.class))
        .thenApply(reply -> Optional.ofNullable(reply.last()));
  }

  /** States that all that is known of a recovery's gap is applied. Repeat it until that is open. */
  public CompletableFuture<Optional<Recovered>> openRecovery() {
    return quick(query(Exchange.of(HttpMethod.POST, "/v1/recovery/opening"), Recovered.Last.class))
        .thenApply(reply -> Optional.ofNullable(reply.last()));
  }

  /** States that no data from a recovery's gap is needed any more, so that it may be purged. */
  public CompletableFuture<Optional<Recovered>> forgetGap() {
    Exchange exchange = Exchange.of(HttpMethod.POST, "/v1/recovery/forgetting");
    return quick(query(exchange, Recovered.Last.class))
        .thenApply(reply -> Optional.ofNullable(reply.last()));
  }

  /** Frees up to {@link ApiProtocol#MAX_BATCH} recovered grants, on the word of an export. */
  public CompletableFuture<List<Recovered.Outcome>> confirm(
      List<Recovered.Standing> grants, Instant exported, boolean preview) {
    String uri =
        "/v1/recovery/confirmations?preview="
            + preview
            + Exchange.parameter("exported", exported.toString());
    return bulk(query(
            Exchange.post(uri, ApiProtocol.encode(Map.of("grants", grants))),
            Recovered.Outcomes.class))
        .thenApply(Recovered.Outcomes::outcomes);
  }

  /** A page of what has not been revoked since the recovery, or only of what it still holds. */
  public CompletableFuture<Recovered.Page> recovered(Recovered.Place from, boolean unconfirmed) {
    String uri = "/v1/recovery/grants?unconfirmed=" + unconfirmed;
    return bulk(query(Exchange.post(uri, ApiProtocol.encode(from)), Recovered.Page.class));
  }

  public CompletableFuture<Archive> archive() {
    return quick(query(Exchange.get("/v1/archive"), Archive.class));
  }

  /** Has the node with this name or API address take a snapshot and drop what that covers. */
  public CompletableFuture<Void> compact(String node) {
    return act(Exchange.of(HttpMethod.POST, "/v1/compactions"), new Route.Only(node));
  }

  /**
   * Has the node with this name or API address write a backup, and yields its directory on that
   * node. A large one needs more than the default patience.
   */
  public CompletableFuture<String> backUp(String node) {
    return takeBackup(node).thenApply(Backup::directory);
  }

  /** The same as {@link #backUp}, and also says what the backup needs of the archive. */
  public CompletableFuture<Backup> takeBackup(String node) {
    return takeBackup(node, "/v1/backups");
  }

  /** The same without copies of the archived files, for an archive that is backed up apart. */
  public CompletableFuture<Backup> takeBackupWithoutArchive(String node) {
    return takeBackup(node, "/v1/backups?archive=false");
  }

  /** The same into storage that every node mounts, which from now on also gets old history. */
  public CompletableFuture<Backup> takeBackupTo(String node, String directory) {
    return takeBackup(node, "/v1/backups?to=" + segment(directory));
  }

  private CompletableFuture<Backup> takeBackup(String node, String uri) {
    Query<Backup> query = query(Exchange.of(HttpMethod.POST, uri), Backup.class);
    return send(transport.quick, query, new Route.Only(node));
  }

  /** Whether every call fails from now on, so that none is worth repeating. */
  public boolean isClosed() {
    return transport.bulk.isClosed();
  }

  /** Fails the calls that are still open. */
  @Override
  public void close() {
    transport.close();
  }

  private static Exchange rangeWait(long first, long last) {
    return Exchange.waiting("/v1/completion?first=" + first + "&last=" + last + "&" + WAIT);
  }

  private static Exchange fullReceiptRequest(long id) {
    return Exchange.get("/v1/receipts/" + id + "?format=full");
  }

  /** The issuers that the cluster trusts, and signing in through them. */
  public Issuers issuers() {
    return new Issuers(this);
  }

  static String segment(String text) {
    return URLEncoder.encode(text, UTF_8);
  }

  static <T> Query<T> query(Exchange exchange, Class<T> type) {
    return new Query<>(exchange, json -> ApiProtocol.decode(json, type));
  }

  CompletableFuture<Void> act(Exchange exchange, Route route) {
    return send(transport.quick, new Query<>(exchange, Function.identity()), route)
        .thenAccept(unused -> {});
  }

  void submit(Call call) {
    transport.quick.submit(call, Route.HEALTHY);
  }

  <T> CompletableFuture<T> quick(Query<T> query) {
    return send(transport.quick, query, Route.HEALTHY);
  }

  <T> CompletableFuture<T> bulk(Query<T> query) {
    return send(transport.bulk, query, Route.HEALTHY);
  }

  private static <T> CompletableFuture<T> send(Lane lane, Query<T> query, Route route) {
    lane.submit(query, route);
    return query.result();
  }
}
