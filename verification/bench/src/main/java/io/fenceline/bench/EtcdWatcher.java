package io.fenceline.bench;

import com.google.protobuf.ByteString;
import io.etcd.jetcd.api.KVGrpc;
import io.etcd.jetcd.api.LeaseGrantRequest;
import io.etcd.jetcd.api.LeaseGrpc;
import io.etcd.jetcd.api.LeaseKeepAliveRequest;
import io.etcd.jetcd.api.WatchResponse;
import io.grpc.ManagedChannel;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * One component, or one host, as it would be built on etcd. It watches the revokes, and puts the
 * newest revision that it has seen in a key that its lease keeps alive. Acknowledgements are
 * cumulative, one at a time, and go at once unless the last one was too recent.
 */
final class EtcdWatcher {
  private static final int LEASE_SECONDS = 4;
  private static final long RENEW_MILLIS = 1300;

  private final String key;
  private final ManagedChannel reads;
  private final KVGrpc.KVStub writes;
  private final long ackGapNanos;
  private final ScheduledExecutorService timer;
  private final Consumer<Throwable> onFailure;

  private long lease;
  private long seen;
  private long sent;
  private long nextAckNanos = System.nanoTime();
  private boolean acknowledging;

  EtcdWatcher(
      int id,
      ManagedChannel reads,
      ManagedChannel writes,
      long ackGapNanos,
      ScheduledExecutorService timer,
      Consumer<Throwable> onFailure) {
    this.key = Etcd.ackPrefix(id % Etcd.ACK_SHARDS) + id;
    this.reads = reads;
    this.writes = KVGrpc.newStub(writes).withWaitForReady();
    this.ackGapNanos = ackGapNanos;
    this.timer = timer;
    this.onFailure = onFailure;
  }

  void start(boolean leased) {
    if (leased) {
      holdLease();
    }
    Etcd.watch(reads, Etcd.REVOKES, 0, Etcd.observer(this::onEvents, onFailure));
  }

  private void holdLease() {
    LeaseGrantRequest grant = LeaseGrantRequest.newBuilder().setTTL(LEASE_SECONDS).build();
    long id =
        LeaseGrpc.newBlockingStub(writes.getChannel()).withWaitForReady().leaseGrant(grant).getID();
    synchronized (this) {
      lease = id;
    }
    StreamObserver<LeaseKeepAliveRequest> renewals =
        LeaseGrpc.newStub(writes.getChannel()).leaseKeepAlive(Etcd.observer(_ -> {}, onFailure));
    LeaseKeepAliveRequest renewal = LeaseKeepAliveRequest.newBuilder().setID(id).build();
    long phase = ThreadLocalRandom.current().nextLong(RENEW_MILLIS);
    var _ =
        timer.scheduleAtFixedRate(
            () -> renewals.onNext(renewal), phase, RENEW_MILLIS, TimeUnit.MILLISECONDS);
  }

  private synchronized void onEvents(WatchResponse response) {
    int count = response.getEventsCount();
    if (count > 0) {
      seen = response.getEvents(count - 1).getKv().getModRevision();
    } else if (response.getCreated()) {
      seen = response.getHeader().getRevision();
    }
    acknowledgeWhenDue();
  }

  private synchronized void acknowledgeWhenDue() {
    if (acknowledging || seen == sent) {
      return;
    }
    acknowledging = true;
    long waitNanos = nextAckNanos - System.nanoTime();
    if (waitNanos > 0) {
      var _ = timer.schedule(this::acknowledge, waitNanos, TimeUnit.NANOSECONDS);
    } else {
      acknowledge();
    }
  }

  private synchronized void acknowledge() {
    sent = seen;
    nextAckNanos = System.nanoTime() + ackGapNanos;
    writes.put(
        Etcd.put(key, ByteString.copyFromUtf8(Long.toString(sent))).setLease(lease).build(),
        Etcd.observer(_ -> acknowledged(), onFailure));
  }

  private synchronized void acknowledged() {
    acknowledging = false;
    acknowledgeWhenDue();
  }
}
