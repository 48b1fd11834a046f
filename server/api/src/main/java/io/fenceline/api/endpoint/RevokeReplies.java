package io.fenceline.api.endpoint;

import io.fenceline.client.Accepted;
import io.fenceline.client.LiveAgain;
import io.fenceline.client.Missed;
import io.fenceline.client.Preview;
import io.fenceline.client.StillLive;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.Tally;
import io.fenceline.protocol.pb.Target;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Puts what a revoke ended into the API's form. Targets are named as the caller spelled them. */
final class RevokeReplies {
  private RevokeReplies() {}

  static Accepted accepted(Answer answer, List<Target> targets) {
    long first = answer.getFirstPosition();
    List<LiveAgain> liveAgain = new ArrayList<>();
    for (int i = 0; i < answer.getLiveCount(); i++) {
      if (answer.getLive(i) > 0) {
        liveAgain.add(new LiveAgain(i, named(targets.get(i)), answer.getLive(i)));
      }
    }
    Tally tally = answer.getTally();
    return new Accepted(
        first,
        first + targets.size() - 1,
        answer.getRepeated(),
        tally.getEnded(),
        missed(tally, targets),
        liveAgain,
        stillLive(answer),
        answer.getRepeated() && targets.size() > Math.max(1, answer.getLiveCount())
            ? Integer.valueOf(answer.getLiveCount())
            : null,
        answer.getStillLiveIncomplete());
  }

  static Preview preview(Answer answer, List<Target> targets) {
    Tally tally = answer.getTally();
    return new Preview(
        tally.getEnded(),
        answer.getLiveList(),
        missed(tally, targets),
        stillLive(answer),
        answer.getStillLiveIncomplete());
  }

  static List<StillLive> stillLive(Answer answer) {
    if (answer.getStillLiveCount() == 0) {
      return List.of();
    }
    return answer.getStillLiveList().stream()
        .map(live -> new StillLive(live.getIndex(), named(live.getTarget()), live.getGrants()))
        .toList();
  }

  private static List<Missed> missed(Tally tally, List<Target> targets) {
    if (tally.getEndedNothing().isEmpty()) {
      return List.of();
    }
    BitSet neverGranted = BitSet.valueOf(tally.getNeverGranted().toByteArray());
    return BitSet.valueOf(tally.getEndedNothing().toByteArray()).stream()
        .mapToObj(i -> new Missed(i, named(targets.get(i)), !neverGranted.get(i)))
        .toList();
  }

  static io.fenceline.receipt.Target named(Target target) {
    return new io.fenceline.receipt.Target(target.getPatient(), target.getApp(), target.getScope());
  }
}
