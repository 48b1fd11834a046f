package io.fenceline.api;

import com.google.protobuf.ByteString;
import io.fenceline.api.http.ApiLimits;
import io.fenceline.history.History;
import io.fenceline.protocol.pb.Cause;
import io.fenceline.protocol.pb.ComponentInfo;
import io.fenceline.protocol.pb.Event;
import io.fenceline.protocol.pb.Fenced;
import io.fenceline.protocol.pb.Founded;
import io.fenceline.protocol.pb.Joined;
import io.fenceline.protocol.pb.RegistryChanged;
import io.fenceline.protocol.pb.Revoked;
import io.fenceline.protocol.pb.RevokedItem;
import io.fenceline.protocol.pb.Seal;
import io.fenceline.protocol.pb.Sealed;
import io.fenceline.protocol.pb.Target;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** The real API and history over a {@link HeldService}, so that a test decides what comes when. */
record HeldNode(HeldService service, History history, HttpApi api) implements AutoCloseable {
  /** The history starts with event 1. */
  static HeldNode start(ServerConfig config, ApiLimits limits) throws IOException {
    HeldService service = new HeldService();
    History history = History.open(config.data(), config.name(), Throwable::printStackTrace);
    Founded.Builder founded =
        Founded.newBuilder()
            .setCluster(1)
            .setLeaseMillis(3_500)
            .setSecret(ByteString.copyFrom(new byte[32]));
    history.append(List.of(Event.newBuilder().setNumber(1).setFounded(founded).build()));
    var meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    HttpApi api =
        HttpApi.start(config, NodeKeys.read(config.keys()), service, history, meters, limits);
    return new HeldNode(service, history, api);
  }

  /** Event 2: the revokes from 1 to {@code count}. */
  void applyRevokes(int count) {
    history.append(List.of(Event.newBuilder().setNumber(2).setRevoked(revoked(count)).build()));
    history.held(2).join();
  }

  /** Events 2 to 4. Receipt i is complete, and lists {@code always} + i fenced components. */
  void applyRevokesThatFenceMoreAndMore(int count, int always) throws Exception {
    RegistryChanged.Builder joined =
        RegistryChanged.newBuilder().setVersion(1).setTable(1).setHost("h");
    Seal.Builder seal = Seal.newBuilder().setFirst(1).setLast(count);
    for (int i = 1; i <= always + count; i++) {
      ComponentInfo.Builder info =
          ComponentInfo.newBuilder()
              .setName("cache-" + i)
              .setKind("cache")
              .setOwner("team")
              .setEnforcement("kernel-timer");
      joined.addJoined(Joined.newBuilder().setComponent(i).setInfo(info));
      seal.addFenced(
          Fenced.newBuilder()
              .setComponent(i)
              .setAfter(Math.max(0, i - always - 1))
              .setCause(Cause.CAUSE_BARRED));
    }
    history.append(
        List.of(
            Event.newBuilder().setNumber(2).setRegistryChanged(joined).build(),
            Event.newBuilder()
                .setNumber(3)
                .setRevoked(revoked(count).setRegistryVersion(1))
                .build(),
            Event.newBuilder().setNumber(4).setSealed(Sealed.newBuilder().addSeals(seal)).build()));
    history.held(4).get();
  }

  /**
   * Hosts of one component each, and a seal for each revoke. Receipt i lists as expired the first
   * {@code expired(i)} hosts.
   */
  void applyRevokesThatExpireHosts(int count, int hosts, IntUnaryOperator expired)
      throws Exception {
    List<Event.Builder> events = new ArrayList<>();
    ComponentInfo.Builder info = ComponentInfo.newBuilder().setName("cache");
    for (int i = 1; i <= hosts; i++) {
      RegistryChanged.Builder joined =
          RegistryChanged.newBuilder().setVersion(i).setTable(i).setHost("host-" + i);
      joined.addJoined(Joined.newBuilder().setComponent(i).setInfo(info));
      events.add(Event.newBuilder().setRegistryChanged(joined));
    }
    events.add(Event.newBuilder().setRevoked(revoked(count).setRegistryVersion(hosts)));
    Sealed.Builder sealed = Sealed.newBuilder();
    for (int id = 1; id <= count; id++) {
      Seal.Builder seal = sealed.addSealsBuilder().setFirst(id).setLast(id);
      IntStream.rangeClosed(1, expired.applyAsInt(id)).forEach(seal::addExpiredTables);
    }
    events.add(Event.newBuilder().setSealed(sealed));
    history.append(
        IntStream.range(0, events.size())
            .mapToObj(i -> events.get(i).setNumber(i + 2).build())
            .toList());
    history.held(events.size() + 1).get();
  }

  private static Revoked.Builder revoked(int count) {
    RevokedItem item =
        RevokedItem.newBuilder().setTarget(Target.newBuilder().setPatient("p")).setEpoch(1).build();
    return Revoked.newBuilder()
        .setFirst(1)
        .setRequester("admin")
        .addAllItems(Collections.nCopies(count, item));
  }

  /** Event 3: their seal. */
  void applySeal(int count) {
    Sealed.Builder sealed =
        Sealed.newBuilder().addSeals(Seal.newBuilder().setFirst(1).setLast(count));
    history.append(List.of(Event.newBuilder().setNumber(3).setSealed(sealed).build()));
  }

  @Override
  public void close() {
    api.close();
    history.close();
  }
}
