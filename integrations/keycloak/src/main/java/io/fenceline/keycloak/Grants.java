package io.fenceline.keycloak;

import static java.util.stream.Collectors.toSet;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.client.Hold;
import io.fenceline.client.Problem;
import io.fenceline.client.Targets;
import io.fenceline.receipt.Target;
import jakarta.persistence.EntityManager;
import jakarta.persistence.LockModeType;
import jakarta.ws.rs.core.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jboss.logging.Logger;
import org.jspecify.annotations.Nullable;
import org.keycloak.models.ClientModel;
import org.keycloak.models.ClientScopeModel;
import org.keycloak.models.KeycloakSession;
import org.keycloak.models.RealmModel;
import org.keycloak.models.UserConsentModel;
import org.keycloak.models.UserModel;
import org.keycloak.models.jpa.JpaUserProvider;
import org.keycloak.models.jpa.entities.UserConsentEntity;
import org.keycloak.models.jpa.entities.UserEntity;
import org.keycloak.models.utils.KeycloakModelUtils;
import org.keycloak.services.ErrorResponseException;

/**
 * The grants that stand for consents, within one of Keycloak's transactions. A user's consents and
 * their rows change only under {@link #lockConsents}.
 */
final class Grants {
  /** Longer than the bound, so that a silent component does not outlast the wait for a receipt. */
  static final Duration TIMEOUT = Duration.ofSeconds(6);

  /** A token is safe to issue without an answer, since a resource server checks its ticket. */
  static final Duration TOKEN_TIMEOUT = Duration.ofSeconds(1);

  static final int UNKNOWN_EPOCH = -1;

  private static final Logger LOG = Logger.getLogger(Grants.class);

  final EntityManager entities;
  final Withdrawals withdrawals;
  final Imports imports;
  final BulkWithdrawals bulk;
  private final LostGrants lost;

  private final KeycloakSession session;
  final FencelineClient fenceline;

  Grants(KeycloakSession session, FencelineClient fenceline) {
    this.session = session;
    this.fenceline = fenceline;
    entities = Database.entities(session);
    withdrawals = new Withdrawals(session, fenceline);
    imports = new Imports(entities, fenceline);
    lost = new LostGrants(entities);
    bulk = new BulkWithdrawals(session, entities, imports);
  }

  /** The user's consents as the database has them, which no other request can change from now. */
  List<UserConsentModel> lockConsents(RealmModel realm, String userId) {
    entities.flush();
    new OrphanedConsents(entities).dropOf(userId);
    List<UserConsentEntity> locked =
        entities
            .createNamedQuery("userConsentsByUser", UserConsentEntity.class)
            .setParameter("userId", userId)
            .setLockMode(LockModeType.PESSIMISTIC_WRITE)
            .getResultList();
    // Hibernate would keep what this transaction had read before it got the lock.
    for (UserConsentEntity consent : locked) {
      var scopes = List.copyOf(consent.getGrantedClientScopes());
      entities.detach(consent);
      scopes.forEach(entities::detach);
    }
    return new JpaUserProvider(session, entities).getConsentsStream(realm, userId).toList();
  }

  /** The same, and no consent can be added either. */
  List<UserConsentModel> lockUser(RealmModel realm, String userId) {
    // In the order in which a Yes locks them. A first consent shows only once that has committed.
    lockConsents(realm, userId);
    new NameLocks(entities).awaitGrantsOf(UserEntity.class, userId);
    return lockConsents(realm, userId);
  }

  Optional<UserConsentModel> lockConsent(String userId, ClientModel client) {
    return lockConsents(client.getRealm(), userId).stream()
        .filter(consent -> consent.getClient().getId().equals(client.getId()))
        .findAny();
  }

  /** The user as their own store has them, unless the scope's row bears the cached copy out. */
  UserModel confirmed(UserModel cached, ClientModel client, ClientScopeModel scope) {
    String patient = TicketMapper.patientOf(cached, scope);
    if (live(cached, client, scope).stream()
        .anyMatch(row -> !row.isOutdated() && row.patient.equals(patient))) {
      return cached;
    }
    UserModel stored = Uncached.user(session, entities, client.getRealm(), cached.getId());
    return stored == null ? cached : requireKnown(stored);
  }

  /** For a step that has no row to say who the patient is. */
  UserModel requireKnown(UserModel user) {
    if (DirectoryUser.isUnknown(user)) {
      throw unavailable();
    }
    return user;
  }

  private void requirePresentNames(ClientModel client, ClientScopeModel scope) {
    if (Uncached.isRenamed(entities, client, scope)) {
      LOG.warnf(
          "this node has not heard that %s or its scope %s was renamed",
          client.getClientId(), scope.getName());
      throw unavailable();
    }
  }

  private void lockNames(GrantEntity row, UserModel user, ClientScopeModel scope) {
    if (!new NameLocks(entities).keep(row, user, scope)) {
      throw unavailable();
    }
  }

  /** The present epochs of these scopes' grants, which are unknown if the log is silent. */
  Map<Target, Integer> epochs(UserModel user, ClientModel client, List<ClientScopeModel> scopes) {
    Map<Target, CompletableFuture<GrantState>> asked = new HashMap<>();
    for (ClientScopeModel scope : scopes) {
      String patient = TicketMapper.patientOf(confirmed(user, client, scope), scope);
      if (patient != null) {
        GrantEntity grant = new GrantEntity(user.getId(), patient, client, scope);
        asked.put(grant.target(), lookUpAfterWithdrawals(grant, user, client));
      }
    }
    Map<Target, Integer> epochs = new HashMap<>();
    boolean known = answer(all(List.copyOf(asked.values())), TIMEOUT) != null;
    asked.forEach(
        (grant, state) -> epochs.put(grant, known ? state.join().epoch() : UNKNOWN_EPOCH));
    return epochs;
  }

  /**
   * For a scope that has entered a consent. Nothing else grants after a revoke.
   *
   * @param agreed whether the user has agreed to a grant in the epoch that it names
   * @return false if not, or if a hold or a bar refuses the grant, and so the scope must leave the
   *     consent again
   */
  boolean grant(
      UserModel user, ClientModel client, ClientScopeModel scope, Predicate<Grant> agreed) {
    String patient = TicketMapper.provenPatientOf(session, requireKnown(user), scope);
    if (patient == null) {
      // The mapper refuses every token, and names the cause.
      return true;
    }
    requirePresentNames(client, scope);
    forget(live(user, client, scope), user, client, scope);
    GrantEntity row = new GrantEntity(user.getId(), patient, client, scope);
    GrantState state = await(lookUpAfterWithdrawals(row, user, client));
    if (!agreed.test(new Grant(row.target(), state.epoch()))) {
      return false;
    }
    lockNames(row, user, scope);
    GrantState next = await(onceRevoked(row.target(), state));
    return next.epoch() <= state.epoch() + 1 && give(row, next);
  }

  /**
   * Stores the row with its ticket. A hold, a bar or a full log fails no request, which may
   * withdraw too.
   */
  private boolean give(GrantEntity row, GrantState state) {
    Grant grant = new Grant(row.target(), state.epoch());
    if (state.ticket() == null || isHeldAs(state, Hold.UNCONFIRMED)) {
      UnconfirmedGrants.expect(session, row.userId, grant);
    }
    Predicate<Problem> lasting = why -> why.is(Problem.Kind.HELD) || why.lacksRoom();
    row.ticket = await(Outbox.unless(lasting, fenceline.grant(grant))).orElse(null);
    if (row.ticket != null) {
      entities.persist(row);
      lost.forget(row);
    }
    return row.ticket != null;
  }

  private static boolean isHeldAs(GrantState state, String caseReference) {
    return state.hold() != null && state.hold().caseReference().equals(caseReference);
  }

  /**
   * The ticket for a scope that the user's consent has. If its grant has ended there is none, and
   * the user will be asked again.
   */
  Optional<String> ticket(
      UserModel user, String patient, ClientModel client, ClientScopeModel scope) {
    GrantEntity present = new GrantEntity(user.getId(), patient, client, scope);
    List<GrantEntity> stored = live(user, client, scope);
    if (stored.stream().noneMatch(row -> row.target().equals(present.target()))) {
      requirePresentNames(client, scope);
    }
    if (stored.isEmpty()) {
      stored = adopt(present, user, client, scope);
    }
    Optional<String> ticket =
        stored.stream()
            .findFirst()
            .filter(row -> row.target().equals(present.target()))
            .map(row -> row.ticket)
            .filter(text -> mayIssue(present, text));
    if (ticket.isEmpty()) {
      Removal.schedule(session, user, client, scope, ids(stored));
    }
    return ticket;
  }

  /** False if the ticket's grant has ended. It throws while a hold hides whether it has. */
  private boolean mayIssue(GrantEntity grant, String ticket) {
    GrantState state = answer(Lookups.of(fenceline, grant.target()), TOKEN_TIMEOUT);
    if (state == null) {
      return true;
    }
    if (hidesItsTicket(state)) {
      throw unavailable();
    }
    // Another consent to the same grant was lost, and this one still stands.
    if (ticket.equals(state.ticket())
        && isHeldAs(state, Hold.UNCONFIRMED)
        && isStored(grant.userId, ticket)) {
      answer(fenceline.grant(new Grant(grant.target(), state.epoch())), TOKEN_TIMEOUT);
    }
    return ticket.equals(state.ticket());
  }

  /** It asks the database, since the rows that this transaction has read may be gone by now. */
  private boolean isStored(String userId, String ticket) {
    return !entities
        .createQuery(
            "SELECT g.id FROM GrantEntity g WHERE g.userId = :user AND g.ticket = :ticket AND g.withdrawn = false",
            String.class)
        .setParameter("user", userId)
        .setParameter("ticket", ticket)
        .getResultList()
        .isEmpty();
  }

  /** Holds a grant whose user seems to have lost their patient, though no write showed it. */
  void holdIfUnlinked(UserModel user, ClientModel client, ClientScopeModel scope) {
    List<GrantEntity> stored = live(user, client, scope);
    if (stored.stream().anyMatch(row -> !TicketMapper.standsFor(user, scope, row.patient))) {
      Removal.schedule(session, user, client, scope, ids(stored));
    }
  }

  /** Whether the consent still has this ticket, and the log does too. Throws if that is silent. */
  boolean isCurrent(UserModel user, ClientModel client, Object ticket) {
    return rows(user, client, false).stream()
        .anyMatch(grant -> ticket.equals(grant.ticket) && isCurrent(grant, client));
  }

  /** Whether a new token would get a ticket for the scope. Throws if the log is silent. */
  boolean stands(UserModel user, ClientModel client, ClientScopeModel scope) {
    List<GrantEntity> stored = live(user, client, scope);
    if (!stored.isEmpty()) {
      return isCurrent(stored.get(0), client);
    }
    String patient = TicketMapper.patientOf(user, scope);
    if (patient == null || !TicketMapper.hasConsent(session, user, client, scope)) {
      return false;
    }
    GrantEntity grant = new GrantEntity(user.getId(), patient, client, scope);
    GrantState state = await(lookUpAfterWithdrawals(grant, user, client));
    return !isRevoked(state) && state.hold() == null;
  }

  private boolean isCurrent(GrantEntity grant, ClientModel client) {
    if (grant.isOutdated() || !grant.app.equals(client.getClientId())) {
      return false;
    }
    GrantState state = await(Lookups.of(fenceline, grant.target()));
    return Objects.equals(grant.ticket, state.ticket()) && state.hold() == null;
  }

  static boolean isRevoked(GrantState state) {
    return state.ticket() == null && state.epoch() > 0 && !hidesItsTicket(state);
  }

  /** Such a grant has not ended, and has its ticket again if the hold is lifted. */
  static boolean hidesItsTicket(GrantState state) {
    return isHeldAs(state, Hold.WITHDRAWN);
  }

  /**
   * Drops the scope's rows, unless the user has consented anew. Take it out of the consent next. A
   * row that reads have listed stays until {@link #settleTakenOut}.
   */
  boolean forget(UserModel user, Removal removal) {
    List<GrantEntity> stored = live(user, removal.getClient(), removal.scope);
    if (!removal.rows.containsAll(ids(stored))) {
      return false;
    }
    ClientModel client = removal.getClient();
    forget(
        stored.stream()
            .filter(row -> row.isOutdated() || !row.isOf(user, client, removal.scope))
            .toList(),
        user,
        client,
        removal.scope);
    return true;
  }

  /**
   * Drops the rows of the scopes that a {@link Removal} has taken out since the consent's last
   * write.
   *
   * @param readBefore whether the writer read the consent before that. Leaving such a scope out is
   *     then the user's No.
   */
  void settleTakenOut(
      UserModel user, UserConsentModel before, UserConsentModel now, boolean readBefore) {
    ClientModel client = now.getClient();
    for (GrantEntity row : rows(user, client, false)) {
      ClientScopeModel scope =
          KeycloakModelUtils.findClientScopeById(client.getRealm(), client, row.scopeId);
      if (scope == null || before.isClientScopeGranted(scope)) {
        continue;
      }
      if (readBefore
          && !now.isClientScopeGranted(scope)
          && !row.isOutdated()
          && row.isOf(user, client, scope)) {
        withdraw(row.decidedNow());
      } else {
        entities.remove(row);
      }
    }
  }

  /**
   * The row of a scope that a {@link Removal} took out may name a patient whom the user has lost.
   */
  void forgetTakenOut(UserModel user, UserConsentModel consent) {
    settleTakenOut(user, consent, consent, false);
  }

  /** Holds the consent's own grants: see {@link LostConsent}. */
  void lose(UserModel user, UserConsentModel consent) {
    for (ClientScopeModel scope : consent.getGrantedClientScopes()) {
      rowOf(user, consent.getClient(), scope)
          .map(row -> entities.contains(row) ? row : imports.unused(row, consent.getCreatedDate()))
          .ifPresent(this::hold);
    }
    rows(user, consent.getClient(), false).forEach(entities::remove);
  }

  /**
   * Drops the rows of those scopes whose grants are known to have ended, and returns those scopes.
   * Take them out of the consent next.
   */
  List<ClientScopeModel> forgetEnded(
      UserModel user, ClientModel client, List<ClientScopeModel> scopes) {
    var asked = scopes.stream().map(scope -> hasEnded(user, client, scope)).toList();
    if (answer(all(asked), TOKEN_TIMEOUT) == null) {
      return List.of();
    }
    List<ClientScopeModel> ended =
        IntStream.range(0, scopes.size())
            .filter(i -> asked.get(i).join())
            .mapToObj(scopes::get)
            .toList();
    ended.forEach(scope -> live(user, client, scope).forEach(entities::remove));
    return ended;
  }

  /** The grants that a consent stands for, whether or not a token has used it. */
  Stream<Target> givenBy(UserModel user, UserConsentModel consent) {
    return consent.getGrantedClientScopes().stream()
        .flatMap(scope -> rowOf(user, consent.getClient(), scope).stream())
        .map(GrantEntity::target);
  }

  /** The scope's row, unless it is outdated. If no token has used it, the row is not stored. */
  Optional<GrantEntity> rowOf(UserModel user, ClientModel client, ClientScopeModel scope) {
    List<GrantEntity> stored = live(user, client, scope);
    return stored.isEmpty()
        ? Optional.ofNullable(TicketMapper.patientOf(user, scope))
            .map(patient -> new GrantEntity(user.getId(), patient, client, scope))
        : stored.stream().filter(row -> !row.isOutdated()).findFirst();
  }

  private CompletableFuture<Boolean> hasEnded(
      UserModel user, ClientModel client, ClientScopeModel scope) {
    List<GrantEntity> stored = live(user, client, scope);
    if (!stored.isEmpty()) {
      String ticket = stored.get(0).ticket;
      return ticket == null
          ? CompletableFuture.completedFuture(true)
          : Lookups.of(fenceline, stored.get(0).target())
              .thenApply(now -> !ticket.equals(now.ticket()) && !hidesItsTicket(now));
    }
    String patient = TicketMapper.patientOf(user, scope);
    return patient == null
        ? CompletableFuture.completedFuture(false)
        : Lookups.of(fenceline, Targets.grant(patient, client.getClientId(), scope.getName()))
            .thenApply(Grants::isRevoked);
  }

  /** Outdates the row, and has its grant held as a {@link LostConsent}'s before the answer. */
  private void hold(GrantEntity row) {
    withdrawals.add(holdLater(row));
  }

  /** The same through the outbox, for a transaction that is already committing. */
  private GrantEntity holdLater(GrantEntity row) {
    GrantEntity owed = row.outdate().lost();
    entities.persist(owed);
    lost.note(owed);
    return owed;
  }

  /**
   * A grant under the present names is revoked already, and may be another's by now. One under
   * other names is held, since a mistyped setting makes the names differ too.
   */
  private void forget(
      List<GrantEntity> rows, UserModel user, ClientModel client, ClientScopeModel scope) {
    for (GrantEntity row : rows) {
      if (!row.isOutdated() && !row.isOf(user, client, scope)) {
        hold(row);
      }
      entities.remove(row);
    }
  }

  /**
   * A scope that reads leave out is missing from what a portal writes back, which is nobody's No.
   */
  void withdraw(UserModel user, ClientModel client, ClientScopeModel scope) {
    List<GrantEntity> stored = live(user, client, scope);
    stored.stream().filter(GrantEntity::isOutdated).forEach(entities::remove);
    List<GrantEntity> current = stored.stream().filter(row -> !row.isOutdated()).toList();
    current.forEach(row -> withdraw(row.decidedNow()));
    if (!current.isEmpty()) {
      List<String> patients = current.stream().map(row -> row.patient).toList();
      withdrawLost(user, client, patients, row -> scope.getId().equals(row.scopeId));
    }
    if (stored.isEmpty() && TicketMapper.isOn(scope)) {
      String patient = TicketMapper.provenPatientOf(session, requireKnown(user), scope);
      if (patient != null) {
        withdraw(new GrantEntity(user.getId(), patient, client, scope).decidedNow());
      }
    }
  }

  /**
   * One revoke ends all of the patient's grants to the app, those made elsewhere too.
   *
   * @param scopes those whose mappers say who the patient is
   */
  void withdrawAll(UserModel user, ClientModel client, List<ClientScopeModel> scopes) {
    Map<Target, GrantEntity> revokes = new HashMap<>();
    for (GrantEntity grant : rows(user, client, false)) {
      if (!grant.isOutdated()) {
        GrantEntity whole = new GrantEntity(user.getId(), grant.patient, client, null);
        whole.app = grant.app;
        revokes.put(whole.target(), whole);
      }
      entities.remove(grant);
    }
    if (revokes.isEmpty() && !scopes.isEmpty()) {
      requireKnown(user);
    }
    for (ClientScopeModel scope : scopes) {
      String patient = TicketMapper.provenPatientOf(session, user, scope);
      if (patient != null) {
        GrantEntity whole = new GrantEntity(user.getId(), patient, client, null);
        revokes.put(whole.target(), whole);
      }
    }
    revokes.values().forEach(row -> withdraw(row.decidedNow()));
    withdrawLost(
        user, client, revokes.keySet().stream().map(Target::patient).toList(), row -> true);
  }

  private void withdrawLost(
      UserModel user, ClientModel client, List<String> patients, Predicate<LostEntity> which) {
    lost.withdraw(
            client.getRealm(),
            user,
            patients,
            which.and(row -> row.clientId.equals(client.getId())))
        .forEach(this::withdraw);
  }

  /** For a user who is deleted, and may have no consent left to the apps concerned. */
  void withdrawLost(RealmModel realm, UserModel user) {
    lost.passTo(user, predecessorsRows(realm, user));
    lost.withdraw(realm, user, List.of(), row -> true).forEach(this::withdraw);
  }

  /** The ids of the lost grants of an earlier user who had this one's username and patient. */
  List<String> predecessorsRows(RealmModel realm, UserModel user) {
    return lost.keptFor(
        realm,
        user,
        patient ->
            realm
                .getClientScopesStream()
                .map(scope -> TicketMapper.provenPatientOf(session, user, scope))
                .anyMatch(patient::equals));
  }

  /** Makes those rows the user's own, whatever the user's name and patient are from now on. */
  void inherit(RealmModel realm, UserModel user, List<String> rowIds) {
    lockUser(realm, user.getId());
    lost.passTo(user, rowIds);
  }

  /**
   * For a withdrawal that finds no consent. It may repeat an earlier one, and then changes nothing,
   * unless it has an approval by CIBA to undo.
   */
  void withdrawOthers(UserModel user, ClientModel client, List<ClientScopeModel> scopes) {
    List<Target> wholes =
        scopes.stream()
            .map(scope -> TicketMapper.provenPatientOf(session, user, scope))
            .filter(Objects::nonNull)
            .distinct()
            .map(patient -> Targets.patientAndApp(patient, client.getClientId()))
            .toList();
    List<GrantEntity> earlier = rows(user, client, true);
    earlier.forEach(withdrawals::add);
    if (earlier.isEmpty() && !scopes.isEmpty()) {
      requireKnown(user);
    }
    if (!earlier.stream().map(GrantEntity::target).toList().containsAll(wholes)
        && (Question.mayBeOpen(session, user, client)
            || await(fenceline.preview(wholes)).ended() > 0)) {
      withdrawAll(user, client, scopes);
    }
    withdrawLost(user, client, wholes.stream().map(Target::patient).toList(), row -> true);
  }

  /** Has this request's answer wait for the earlier withdrawals that it may be repeating. */
  void awaitEarlierWithdrawals(UserModel user, ClientModel client) {
    rows(user, client, true).forEach(withdrawals::add);
  }

  /**
   * Stops the grants of the patients that the attribute had, and no longer has.
   *
   * @param decided whether to revoke them, and not to hold them
   */
  void relinked(
      RealmModel realm, UserModel user, String attribute, List<String> before, boolean decided) {
    Consumer<GrantEntity> stop = decided ? row -> entities.persist(row.outdate()) : this::holdLater;
    for (UserConsentModel consent : lockUser(realm, user.getId())) {
      for (ClientScopeModel scope : consent.getGrantedClientScopes()) {
        if (!TicketMapper.reads(scope, attribute)) {
          continue;
        }
        List<GrantEntity> stored = live(user, consent.getClient(), scope);
        String former = TicketMapper.onlyPatient(before);
        if (stored.isEmpty() && former != null) {
          GrantEntity unused = new GrantEntity(user.getId(), former, consent.getClient(), scope);
          stop.accept(imports.unused(unused, consent.getCreatedDate()));
          entities.persist(unused);
        }
        stored.stream()
            .filter(row -> !row.isOutdated() && !TicketMapper.standsFor(user, scope, row.patient))
            .forEach(stop);
      }
    }
    lost.take(
            user.getId(),
            row -> {
              ClientScopeModel scope = realm.getClientScopeById(row.scopeId);
              return decided
                  && scope != null
                  && TicketMapper.reads(scope, attribute)
                  && !TicketMapper.standsFor(user, scope, row.patient);
            })
        .forEach(entities::persist);
    entities.flush();
  }

  private void withdraw(GrantEntity grant) {
    grant.withdrawn = true;
    entities.persist(grant);
    entities.flush();
    withdrawals.add(grant);
  }

  /**
   * For a consent from before this provider, or an import: it takes a grant that no revoke ended.
   *
   * @return the scope's rows from now on
   */
  private List<GrantEntity> adopt(
      GrantEntity grant, UserModel user, ClientModel client, ClientScopeModel scope) {
    GrantState state = await(lookUpAfterWithdrawals(grant, user, client));
    // The row may be missing because another request has just taken the scope out.
    boolean consented =
        lockConsent(user.getId(), client)
            .filter(consent -> consent.isClientScopeGranted(scope))
            .isPresent();
    List<GrantEntity> stored = live(user, client, scope);
    if (!stored.isEmpty() || !consented || isRevoked(state)) {
      return stored;
    }
    lockNames(grant, user, scope);
    if (hidesItsTicket(state) || !give(grant, state)) {
      throw unavailable();
    }
    return List.of(grant);
  }

  /** A pending revoke goes first, or it would end the new grant and spare the old one. */
  private CompletableFuture<GrantState> lookUpAfterWithdrawals(
      GrantEntity grant, UserModel user, ClientModel client) {
    List<GrantEntity> pending =
        entities
            .createQuery(
                "FROM GrantEntity WHERE withdrawn = true AND patient = :patient AND app = :app",
                GrantEntity.class)
            .setParameter("patient", grant.patient)
            .setParameter("app", grant.app)
            .getResultList();
    List<CompletableFuture<?>> revokes = new ArrayList<>();
    for (GrantEntity row : pending) {
      if (row.userId.equals(user.getId()) && Sessions.areLeftBy(entities, row)) {
        Sessions.endLeftBy(session, entities, row, user, client);
      }
      revokes.add(Outbox.settled(row.revoke(fenceline).accepted()));
    }
    Target target = grant.target();
    return all(revokes).thenCompose(done -> Lookups.of(fenceline, target));
  }

  /** A withdrawal that is still only held would raise the epoch under the user's new consent. */
  private CompletableFuture<GrantState> onceRevoked(Target grant, GrantState state) {
    return isHeldAs(state, Hold.WITHDRAWN)
        ? Outbox.settled(
                fenceline.revokeHeld(
                    Objects.requireNonNull(state.hold()).id(), "the user has consented anew"))
            .thenCompose(done -> Lookups.of(fenceline, grant))
        : CompletableFuture.completedFuture(state);
  }

  List<GrantEntity> live(UserModel user, ClientModel client, ClientScopeModel scope) {
    return rows(user, client, false).stream()
        .filter(grant -> scope.getId().equals(grant.scopeId))
        .toList();
  }

  private List<GrantEntity> rows(UserModel user, ClientModel client, boolean withdrawn) {
    return entities
        .createQuery(
            "FROM GrantEntity WHERE userId = :user AND clientId = :client AND withdrawn = :withdrawn",
            GrantEntity.class)
        .setParameter("user", user.getId())
        .setParameter("client", client.getId())
        .setParameter("withdrawn", withdrawn)
        .getResultList();
  }

  static Set<String> ids(List<GrantEntity> rows) {
    return rows.stream().map(row -> row.id).collect(toSet());
  }

  static CompletableFuture<Boolean> all(List<? extends CompletableFuture<?>> calls) {
    return CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new)).thenApply(done -> true);
  }

  private <T> T await(CompletableFuture<T> call) {
    T answer = answer(call, TIMEOUT);
    if (answer == null) {
      throw unavailable();
    }
    return answer;
  }

  /** The refusal of a request, of which nothing is stored. */
  ErrorResponseException unavailable() {
    session.getTransactionManager().setRollbackOnly();
    return new ErrorResponseException(
        "temporarily_unavailable",
        "The consent cannot be recorded now",
        Response.Status.SERVICE_UNAVAILABLE);
  }

  static <T> @Nullable T answer(CompletableFuture<T> call, Duration timeout) {
    try {
      return call.copy().orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS).join();
    } catch (CompletionException failure) {
      LOG.warnf("a call to Fenceline failed: %s", failure.getCause());
      return null;
    }
  }
}
