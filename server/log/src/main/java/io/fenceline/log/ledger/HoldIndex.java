package io.fenceline.log.ledger;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import io.fenceline.protocol.pb.Hold;
import io.fenceline.protocol.pb.HoldStub;
import io.fenceline.receipt.HoldStep;
import java.util.Collection;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The open holds of one patient, or those of whole apps, by what they cover. */
final class HoldIndex {
  private record Key(String app, String scope) {}

  private final ListMultimap<Key, HoldStub> stubs = LinkedListMultimap.create();

  int size() {
    return stubs.size();
  }

  /** In the order in which they were added. */
  Collection<HoldStub> all() {
    return stubs.values();
  }

  /** Those that cover just what this one does, under its case. */
  LongStream idsLike(HoldStub stub) {
    return stubs.get(new Key(stub.getApp(), stub.getScope())).stream()
        .filter(each -> each.getCaseReference().equals(stub.getCaseReference()))
        .mapToLong(HoldStub::getId);
  }

  long ofConnectorsOn(String app, String scope) {
    return stubs.get(new Key(app, scope)).stream()
        .filter(stub -> HoldStep.OF_CONNECTORS.contains(stub.getCaseReference()))
        .count();
  }

  /** Those of all of an app's scopes, or of all apps if the name is empty. */
  int ofWhole(String app) {
    return stubs.get(new Key(app, "")).size();
  }

  void add(HoldStub stub) {
    stubs.put(new Key(stub.getApp(), stub.getScope()), stub);
  }

  void remove(HoldStub stub) {
    stubs.remove(new Key(stub.getApp(), stub.getScope()), stub);
  }

  /** A hold that covers this grant: its withdrawal, or else the oldest of the widest. */
  @Nullable HoldStub over(String app, String scope) {
    if (stubs.isEmpty()) {
      return null;
    }
    for (HoldStub own : stubs.get(new Key(app, scope))) {
      if (isWithdrawal(own)) {
        return own;
      }
    }
    for (Key key : List.of(new Key("", ""), new Key(app, ""), new Key(app, scope))) {
      if (stubs.containsKey(key)) {
        return stubs.get(key).getFirst();
      }
    }
    return null;
  }

  /** No other hold may hide such a one, or a new consent would get the ticket that it is to end. */
  static boolean isWithdrawal(@Nullable HoldStub stub) {
    return stub != null && stub.getCaseReference().equals(HoldStep.OF_A_WITHDRAWAL);
  }

  static HoldStub of(Hold hold) {
    return HoldStub.newBuilder()
        .setId(hold.getId())
        .setApp(hold.getTarget().getApp())
        .setScope(hold.getTarget().getScope())
        .setCaseReference(hold.getCaseReference())
        .build();
  }
}
