package io.fenceline.log;

import io.fenceline.log.ledger.IssuerSetting;
import io.fenceline.log.ledger.Recoveries;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.SettingRequest;
import io.fenceline.protocol.pb.StoreRequest;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a restore or a recovery does with a survivor's last requests, of which it cannot know
 * whether they were accepted. Each is applied, or would be void in the new log anyway, or is named
 * for the operator to send again. A kind of request that is not here does not compile, and a
 * setting that is not here is named.
 */
final class LastRequests {
  private LastRequests() {}

  /** In words, those that are dropped and would have counted. */
  static List<String> dropped(List<Request> unsettled) {
    return unsettled.stream()
        .filter(request -> !Recoveries.onlyTakesAway(request))
        .flatMap(LastRequests::describe)
        .toList();
  }

  private static Stream<String> describe(Request request) {
    return switch (request.getKindCase()) {
      case REVOKE, GROUP, HOLD -> throw new IllegalArgumentException("that request is applied");
      case LIFT -> request.getLift().getHoldsList().stream().map(id -> "the lift of hold " + id);
      case SETTING -> describe(request.getSetting());
      case STORE -> describe(request.getStore());
      case DECLARE -> Stream.of("a declaration of components");
      case FLEET_UPGRADED -> Stream.of("the word that the fleet is upgraded");
      // Every grant ends or must be confirmed, and every record of Consents counts as outdated.
      case GRANT, CONFIRM, OPEN_RECOVERY, FORGET_GAP, WRITE_CONSENTS -> Stream.empty();
      // These only read, or make a proof that is in its caller's hands.
      case LOOKUP,
          PREVIEW,
          LIST,
          LIST_HOLDS,
          LIST_RECOVERED,
          READ_CONSENTS,
          SYNC,
          MANIFEST,
          ERASURES ->
          Stream.empty();
      case KIND_NOT_SET -> Stream.of("a request of a later release");
    };
  }

  private static Stream<String> describe(SettingRequest setting) {
    String key = setting.getKey();
    if (key.startsWith(LogNode.SET_ASIDE)) {
      String host = key.substring(LogNode.SET_ASIDE.length());
      return Stream.of(
          "'host %s %s'".formatted(setting.getValue().isEmpty() ? "readmit" : "set-aside", host));
    }
    // The members are chosen anew, and the rest is good only under the authority that is replaced.
    boolean isVoid =
        key.equals(LogNode.MARK)
            || key.startsWith(LogNode.MEMBER_TURN)
            || key.startsWith(IssuerSetting.PREFIX)
            || CredentialRecords.owns(key);
    return isVoid
        ? Stream.empty()
        : Stream.of("the setting '%s', as '%s'".formatted(key, setting.getValue()));
  }

  private static Stream<String> describe(StoreRequest store) {
    return switch (store.getAction()) {
      case ACTION_DECLARE ->
          Stream.of(
              "'erasure declare %s --owner %s --within %ds'"
                  .formatted(store.getName(), store.getOwner(), store.getEraseWithinSeconds()));
      case ACTION_RETIRE -> Stream.of("'erasure retire " + store.getName() + "'");
      // Every store's statements are voided.
      case ACTION_RESET, ACTION_STATE -> Stream.empty();
      case UNRECOGNIZED -> Stream.of("a later release's change of the store " + store.getName());
    };
  }
}
