package io.fenceline.sim;

import static io.fenceline.sim.Violation.Kind.FALSE_RECEIPT;
import static io.fenceline.sim.Violation.Kind.REPLICAS_DIFFER;

import io.fenceline.protocol.pb.Cause;
import io.fenceline.protocol.pb.Event;
import io.fenceline.protocol.pb.Fenced;
import io.fenceline.protocol.pb.Joined;
import io.fenceline.protocol.pb.RegistryChanged;
import io.fenceline.protocol.pb.Revoked;
import io.fenceline.protocol.pb.RevokedItem;
import io.fenceline.protocol.pb.RollCall;
import io.fenceline.protocol.pb.Seal;
import io.fenceline.protocol.pb.Sealed;
import io.fenceline.protocol.pb.StoppedWork;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads the ledger's events as history.proto defines them, and holds all replicas to one story. */
final class Receipts {
  /** A component in the registry. */
  record Member(int component, String name, int table) {}

  /** What the service says about one revoke. */
  static final class Receipt {
    final RevokedItem item;
    final long acceptedNanos;
    final List<Member> members;

    /** The moment by which it claims that all of it was true, once it is complete. */
    long sealedNanos = Long.MAX_VALUE;

    /** The same for its roll call. */
    long calledNanos = Long.MAX_VALUE;

    private final long position;
    private @Nullable Seal seal;
    private @Nullable RollCall call;

    private Receipt(long position, RevokedItem item, long acceptedNanos, List<Member> members) {
      this.position = position;
      this.item = item;
      this.acceptedNanos = acceptedNanos;
      this.members = members;
    }

    boolean complete() {
      return seal != null;
    }

    boolean called() {
      return call != null;
    }

    /** Why a complete receipt shows the member as fenced; unspecified if it acknowledged. */
    Cause cause(Member member) {
      Seal it = Objects.requireNonNull(seal);
      Cause unlisted =
          it.getBlockedAtHost() ? Cause.CAUSE_BLOCKED_AT_HOST : Cause.CAUSE_UNSPECIFIED;
      boolean expired = lacksReportOn(member);
      return listed(member, it.getFencedList(), expired ? Cause.CAUSE_LEASE_EXPIRED : unlisted);
    }

    /** Whether the leader sealed it by the lease of the member's host, and not by its report. */
    boolean lacksReportOn(Member member) {
      return Objects.requireNonNull(seal).getExpiredTablesList().contains(member.table);
    }

    /** What a complete receipt says of the member's open work, if it names it. */
    Optional<StoppedWork> openWork(Member member) {
      return Objects.requireNonNull(seal).getOpenWorkList().stream()
          .filter(work -> work.getComponent() == member.component)
          .findAny();
    }

    /** Why the roll call shows the member as silent; unspecified if it or its table is not. */
    Cause silence(Member member) {
      return listed(member, Objects.requireNonNull(call).getSilentList(), Cause.CAUSE_UNSPECIFIED);
    }

    boolean acknowledgedBy(Member member) {
      return call != null
          && !call.getSilentTablesList().contains(member.table)
          && silence(member) == Cause.CAUSE_UNSPECIFIED;
    }

    private Cause listed(Member member, List<Fenced> list, Cause otherwise) {
      for (Fenced fenced : list) {
        if (fenced.getComponent() == member.component && position > fenced.getAfter()) {
          return fenced.getCause();
        }
      }
      return otherwise;
    }
  }

  private final List<Receipt> receipts = new ArrayList<>();
  private final List<Event> events = new ArrayList<>();
  private final Map<Integer, Member> registry = new TreeMap<>();
  private long version;

  int count() {
    return receipts.size();
  }

  Receipt get(long position) {
    return receipts.get((int) position - 1);
  }

  /** Takes an event from any replica. */
  void add(Event event) {
    if (event.getNumber() != events.size() + 1) {
      boolean seen =
          event.getNumber() <= events.size()
              && event.equals(events.get((int) event.getNumber() - 1));
      Violation.unless(seen, REPLICAS_DIFFER, () -> "only one replica made " + event);
      return;
    }
    events.add(event);
    switch (event.getKindCase()) {
      case REVOKED -> revoked(event.getRevoked());
      case SEALED -> sealed(event.getSealed());
      case ROLL_CALL -> called(event.getRollCall());
      case REGISTRY_CHANGED -> changed(event.getRegistryChanged());
      default -> {}
    }
  }

  private void revoked(Revoked revoked) {
    Violation.unless(
        revoked.getFirst() == count() + 1 && revoked.getRegistryVersion() == version,
        FALSE_RECEIPT,
        () -> "a position or a registry version is out of turn in " + revoked);
    long acceptedNanos = revoked.getAccepted().getLatestMicros() * Timeline.MICROS;
    for (RevokedItem item : revoked.getItemsList()) {
      receipts.add(new Receipt(count() + 1, item, acceptedNanos, List.copyOf(registry.values())));
    }
  }

  private void sealed(Sealed sealed) {
    for (Seal seal : sealed.getSealsList()) {
      for (long position = seal.getFirst(); position <= seal.getLast(); position++) {
        Receipt receipt = get(position);
        Violation.unless(!receipt.complete(), FALSE_RECEIPT, () -> "sealed again by " + seal);
        receipt.seal = seal;
        receipt.sealedNanos = sealed.getAt().getLatestMicros() * Timeline.MICROS;
      }
    }
  }

  private void called(RollCall call) {
    for (long position = call.getFirst(); position <= call.getLast(); position++) {
      Receipt receipt = get(position);
      Violation.unless(!receipt.called(), FALSE_RECEIPT, () -> "called again by " + call);
      receipt.call = call;
      receipt.calledNanos = call.getAt().getLatestMicros() * Timeline.MICROS;
    }
  }

  private void changed(RegistryChanged change) {
    version = change.getVersion();
    change.getLeftList().forEach(registry::remove);
    for (Joined joined : change.getJoinedList()) {
      String name = joined.getInfo().getName();
      registry.put(
          joined.getComponent(), new Member(joined.getComponent(), name, change.getTable()));
    }
  }
}
