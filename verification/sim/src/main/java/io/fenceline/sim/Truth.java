package io.fenceline.sim;

import com.google.protobuf.InvalidProtocolBufferException;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.RevokeRequest;
import io.fenceline.protocol.pb.Target;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What has been revoked, worked out from the committed requests without any of the ledger. */
final class Truth {
  /**
   * A revoke counts from when it was proposed. It was on a majority no earlier, so this is the
   * strictest reading of "accepted".
   */
  record Revoke(long position, Target target, long acceptedNanos) {
    boolean covers(Target grant) {
      return matches(target.getPatient(), grant.getPatient())
          && matches(target.getApp(), grant.getApp())
          && matches(target.getScope(), grant.getScope());
    }

    private static boolean matches(String part, String grantsPart) {
      return part.isEmpty() || part.equals(grantsPart);
    }

    @Override
    public String toString() {
      return "revoke %d of {%s}, accepted at %s"
          .formatted(position, target, Timeline.format(acceptedNanos));
    }
  }

  final List<Revoke> revokes = new ArrayList<>();
  private final Map<String, Long> firstPositionOfKey = new HashMap<>();
  private final Timeline time;

  Truth(Timeline time) {
    this.time = time;
  }

  void committed(Consensus.Entry entry) {
    LogEntry parsed;
    try {
      parsed = LogEntry.parseFrom(entry.data());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
    time.trace(() -> "committed " + parsed);
    Request request = parsed.getRequest().getRequest();
    committed(request.getRevoke(), entry);
    request.getGroup().getRevokesList().forEach(revoke -> committed(revoke, entry));
  }

  private void committed(RevokeRequest request, Consensus.Entry entry) {
    if (firstPositionOfKey.putIfAbsent(request.getIdempotencyKey(), revokes.size() + 1L) == null) {
      for (Target target : request.getTargetsList()) {
        revokes.add(new Revoke(revokes.size() + 1, target, entry.proposedNanos()));
      }
    }
  }

  /** The first position of the request with this key, or 0 if none has been committed. */
  long firstPosition(String key) {
    return firstPositionOfKey.getOrDefault(key, 0L);
  }

  int epoch(Target grant) {
    return after(grant, 0).size();
  }

  /** The revokes that an epoch of this grant is older than. */
  List<Revoke> after(Target grant, int epoch) {
    return revokes.stream().filter(revoke -> revoke.covers(grant)).skip(epoch).toList();
  }
}
