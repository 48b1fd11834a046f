package io.fenceline.log.ledger;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import io.fenceline.protocol.pb.Hold;
import io.fenceline.protocol.pb.HoldMark;
import io.fenceline.receipt.HoldStep;
import java.util.Collection;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The open holds of one patient, or those of whole apps, by what they cover. */
final class HoldMarks {
  private record Key(String app, String scope) {}

  private final ListMultimap<Key, HoldMark> marks = LinkedListMultimap.create();

  int size() {
    return marks.size();
  }

  /** In the order in which they were added. */
  Collection<HoldMark> all() {
    return marks.values();
  }

  /** Those that cover just what this one does, under its case. */
  LongStream idsLike(HoldMark mark) {
    return marks.get(new Key(mark.getApp(), mark.getScope())).stream()
        .filter(each -> each.getCaseReference().equals(mark.getCaseReference()))
        .mapToLong(HoldMark::getId);
  }

  long ofConnectorsOn(String app, String scope) {
    return marks.get(new Key(app, scope)).stream()
        .filter(mark -> HoldStep.OF_CONNECTORS.contains(mark.getCaseReference()))
        .count();
  }

  int ofAllApps() {
    return marks.get(new Key("", "")).size();
  }

  void add(HoldMark mark) {
    marks.put(new Key(mark.getApp(), mark.getScope()), mark);
  }

  void remove(HoldMark mark) {
    marks.remove(new Key(mark.getApp(), mark.getScope()), mark);
  }

  /** A hold that covers this grant: its withdrawal, or else the oldest of the widest. */
  @Nullable HoldMark over(String app, String scope) {
    if (marks.isEmpty()) {
      return null;
    }
    for (HoldMark own : marks.get(new Key(app, scope))) {
      if (isWithdrawal(own)) {
        return own;
      }
    }
    for (Key key : List.of(new Key("", ""), new Key(app, ""), new Key(app, scope))) {
      if (marks.containsKey(key)) {
        return marks.get(key).getFirst();
      }
    }
    return null;
  }

  /** No other hold may hide such a one, or a new consent would get the ticket that it is to end. */
  static boolean isWithdrawal(@Nullable HoldMark mark) {
    return mark != null && mark.getCaseReference().equals(HoldStep.OF_A_WITHDRAWAL);
  }

  static HoldMark of(Hold hold) {
    return HoldMark.newBuilder()
        .setId(hold.getId())
        .setApp(hold.getTarget().getApp())
        .setScope(hold.getTarget().getScope())
        .setCaseReference(hold.getCaseReference())
        .build();
  }
}
