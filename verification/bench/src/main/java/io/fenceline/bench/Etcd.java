package io.fenceline.bench;

import com.google.protobuf.ByteString;
import io.etcd.jetcd.api.MaintenanceGrpc;
import io.etcd.jetcd.api.PutRequest;
import io.etcd.jetcd.api.StatusRequest;
import io.etcd.jetcd.api.StatusResponse;
import io.etcd.jetcd.api.WatchCreateRequest;
import io.etcd.jetcd.api.WatchGrpc;
import io.etcd.jetcd.api.WatchRequest;
import io.etcd.jetcd.api.WatchResponse;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The few etcd calls that the benchmarks make, over raw gRPC stubs to keep the client light. */
final class Etcd {
  static final String REVOKES = "revoke/";

  /** One watch stream falls behind at about 18,000 acknowledgements a second. */
  static final int ACK_SHARDS = 16;

  private Etcd() {}

  static String ackPrefix(int shard) {
    return "ack/" + shard + "/";
  }

  static ManagedChannel connect(String endpoint) {
    return ManagedChannelBuilder.forTarget("dns:///" + endpoint)
        .usePlaintext()
        .directExecutor()
        .disableRetry()
        .disableServiceConfigLookUp()
        .maxInboundMessageSize(Integer.MAX_VALUE)
        .build();
  }

  /** Waits for a leader and returns its endpoint. Writing to it saves a hop. */
  static String leader(List<String> endpoints) throws IOException, InterruptedException {
    for (int attempt = 0; attempt < 150; attempt++) {
      for (String endpoint : endpoints) {
        if (leads(endpoint)) {
          return endpoint;
        }
      }
      Thread.sleep(200);
    }
    throw new IOException("none of " + endpoints + " became etcd's leader");
  }

  private static boolean leads(String endpoint) {
    ManagedChannel channel = connect(endpoint);
    try {
      StatusResponse status =
          MaintenanceGrpc.newBlockingStub(channel)
              .withDeadlineAfter(2, TimeUnit.SECONDS)
              .status(StatusRequest.getDefaultInstance());
      return status.getLeader() == status.getHeader().getMemberId();
    } catch (StatusRuntimeException notUpYet) {
      return false;
    } finally {
      channel.shutdownNow();
    }
  }

  static PutRequest.Builder put(String key, ByteString value) {
    return PutRequest.newBuilder().setKey(ByteString.copyFromUtf8(key)).setValue(value);
  }

  /** Watches the keys under a prefix that ends in a slash. Revision 0 means from now on. */
  static void watch(
      ManagedChannel channel, String prefix, long revision, StreamObserver<WatchResponse> events) {
    WatchCreateRequest.Builder create =
        WatchCreateRequest.newBuilder()
            .setKey(ByteString.copyFromUtf8(prefix))
            .setRangeEnd(ByteString.copyFromUtf8(prefix.replaceFirst("/$", "0")))
            .setStartRevision(revision);
    WatchGrpc.newStub(channel)
        .withWaitForReady()
        .watch(events)
        .onNext(WatchRequest.newBuilder().setCreateRequest(create).build());
  }

  static <T> StreamObserver<T> observer(Consumer<T> onValue, Consumer<Throwable> onFailure) {
    return new StreamObserver<>() {
      @Override
      public void onNext(T value) {
        onValue.accept(value);
      }

      @Override
      public void onError(Throwable failure) {
        onFailure.accept(failure);
      }

      @Override
      public void onCompleted() {}
    };
  }
}
