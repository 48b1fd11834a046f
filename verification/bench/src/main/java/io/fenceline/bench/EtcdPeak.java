package io.fenceline.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.etcd.jetcd.api.KVGrpc;
import io.etcd.jetcd.api.RequestOp;
import io.etcd.jetcd.api.TxnRequest;
import io.fenceline.drill.load.ClosedLoop;
import io.grpc.ManagedChannel;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "etcd-peak",
    description = "Peak revokes on etcd: one key a grant, in transactions, with no receipts.")
final class EtcdPeak implements Callable<Integer> {
  private static final ByteString EPOCH = ByteString.copyFrom(new byte[4]);

  @Mixin final EtcdProgram program = new EtcdProgram();
  @Mixin final Schedule schedule = new Schedule();

  @Option(
      names = "--endpoints",
      split = ",",
      description = "A running cluster's HOST:PORT. Without it, three members are started here.")
  List<String> endpoints = List.of();

  @Option(names = "--batch", description = "Puts in a transaction.")
  int batch = 1000;

  @Option(names = "--callers", description = "Transactions in flight.")
  int callers = 8;

  @Option(names = "--grants", description = "Distinct keys.")
  int grants = 100_000;

  @Override
  public Integer call() throws Exception {
    if (!endpoints.isEmpty()) {
      return measure(endpoints);
    }
    try (EtcdCluster cluster = new EtcdCluster(program, 3)) {
      return measure(cluster.endpoints());
    }
  }

  private int measure(List<String> members) throws Exception {
    ManagedChannel channel = Etcd.connect(Etcd.leader(members));
    try {
      KVGrpc.KVBlockingStub store = KVGrpc.newBlockingStub(channel);
      ClosedLoop.Call call = (_, _) -> store.txn(transaction());
      ClosedLoop.forSeconds(schedule.warmupSeconds, callers, call);
      ClosedLoop.Result result = ClosedLoop.forSeconds(schedule.seconds, callers, call);
      ObjectNode report = Report.of("etcd-peak").put("batch", batch).put("callers", callers);
      report.put("grants", grants).put("revokes_per_s", result.perSecond(batch));
      Report.putLatency(report, "accept_ms", result.callNanos(), MILLISECONDS);
      System.out.println(report);
      return 0;
    } finally {
      channel.shutdownNow();
    }
  }

  /** Neighbouring keys are the kindest to etcd's index, and a transaction may not repeat one. */
  private TxnRequest transaction() {
    int first = ThreadLocalRandom.current().nextInt(grants);
    TxnRequest.Builder transaction = TxnRequest.newBuilder();
    for (int i = 0; i < batch; i++) {
      String key = Etcd.REVOKES + (first + i) % grants;
      transaction.addSuccess(RequestOp.newBuilder().setRequestPut(Etcd.put(key, EPOCH)));
    }
    return transaction.build();
  }
}
