package io.fenceline.history;

import static com.google.common.base.Strings.emptyToNull;
import static com.google.common.base.Strings.nullToEmpty;
import static java.util.Objects.requireNonNull;

import io.fenceline.receipt.HoldStep;
import io.fenceline.receipt.Moment;
import io.fenceline.receipt.Revoke;
import io.fenceline.receipt.Target;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Consecutive revokes of one request, which have consecutive leaves.
 *
 * @param apps for each revoke, those of {@link Changes.Entry}. It is empty if none has any.
 */
record Chunk(long firstLeaf, List<Revoke> revokes, List<List<String>> apps) {
  /** Enough to share out the request's own fields, and few enough to read for a single revoke. */
  static final int MAX_REVOKES = 64;

  /** In place of the code of an action, where something follows it. */
  private static final int NO_ACTION = 0;

  /** Leaves out the apps, which only the stream needs and which can take tens of megabytes. */
  static Chunk unpack(long last, Unpacker in, ClusterIdentity founding) {
    long firstLeaf = last + in.number();
    String requester = in.text();
    Moment requested = in.moment(0);
    Moment accepted = in.moment(Moment.micros(requested.earliest()));
    long version = in.number();
    long first = last - in.number();
    record Own(Target target, int epoch, long effect) {}
    List<Own> own =
        in.list(
            () -> new Own(new Target(in.text(), in.text(), in.text()), in.integer(), in.number()));
    String caseReference = in.isAtEnd() ? null : emptyToNull(in.text());
    long code = in.isAtEnd() ? NO_ACTION : in.number();
    HoldStep.Action action = code == NO_ACTION ? null : HoldStep.Action.ofCode(code);
    String reason = action == null ? "" : in.text();
    List<Revoke> revokes = new ArrayList<>(own.size());
    for (Own each : own) {
      long effect = each.effect();
      revokes.add(
          new Revoke(
              founding.cluster(),
              first + revokes.size(),
              each.target(),
              each.epoch(),
              effect % 2 == 1,
              effect < 2 ? null : Integer.valueOf((int) (effect / 2 - 1)),
              caseReference,
              requester,
              requested,
              accepted,
              founding.boundMillis(),
              version,
              action == null ? null : new HoldStep(action, in.integer(), in.number(), reason),
              founding.recovery()));
    }
    return new Chunk(firstLeaf, revokes, List.of());
  }

  /** A name that several revokes share is kept once. Empty if the apps are stored apart. */
  static Optional<Chunk> unpackWithApps(long last, Unpacker in, ClusterIdentity founding) {
    Chunk bare = unpack(last, in, founding);
    if (in.isAtEnd()) {
      return Optional.of(bare);
    }
    Map<String, String> names = new HashMap<>();
    List<List<String>> apps =
        in.list(() -> in.list(() -> names.computeIfAbsent(in.text(), name -> name)));
    return apps.isEmpty()
        ? Optional.empty()
        : Optional.of(new Chunk(bare.firstLeaf, bare.revokes, apps));
  }

  byte[] pack() {
    return pack(apps);
  }

  /** With an empty list in the place of the apps, which says that they are stored apart. */
  byte[] packWithoutApps() {
    return pack(List.of());
  }

  private byte[] pack(List<List<String>> listed) {
    Revoke shared = revokes.getFirst();
    Packer out = new Packer().number(firstLeaf - last()).text(shared.requester());
    out.moment(shared.requested(), 0)
        .moment(shared.accepted(), Moment.micros(shared.requested().earliest()));
    out.number(shared.registryVersion()).number(last() - first());
    out.list(
        revokes,
        r ->
            out.text(r.target().patient())
                .text(r.target().app())
                .text(r.target().scope())
                .number(r.epoch())
                .number(effect(r)));
    HoldStep hold = shared.hold();
    if (hold == null && apps.isEmpty()) {
      return (shared.caseReference() == null ? out : out.text(shared.caseReference())).finish();
    }
    if (hold == null) {
      out.text(nullToEmpty(shared.caseReference())).number(NO_ACTION);
    } else {
      out.text(requireNonNull(shared.caseReference(), "every hold has a case"));
      out.number(hold.action().code()).text(hold.reason());
      for (Revoke each : revokes) {
        HoldStep own = requireNonNull(each.hold());
        out.number(own.covered()).number(own.closes());
      }
    }
    if (!apps.isEmpty()) {
      out.list(listed, own -> out.list(own, out::text));
    }
    return out.finish();
  }

  /** {@code known} and {@code ended} in one number, which is 0 or 1 in format 1. */
  private static long effect(Revoke revoke) {
    return (revoke.ended() == null ? 0 : 2L * (revoke.ended() + 1)) + (revoke.known() ? 1 : 0);
  }

  long first() {
    return revokes.getFirst().id();
  }

  long last() {
    return revokes.getLast().id();
  }

  Revoke revoke(long position) {
    return revokes.get((int) (position - first()));
  }

  List<String> appsOf(long position) {
    return apps.isEmpty() ? List.of() : apps.get((int) (position - first()));
  }

  long leaf(long position) {
    return firstLeaf + position - first();
  }
}
