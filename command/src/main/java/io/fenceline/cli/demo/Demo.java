package io.fenceline.cli.demo;

import static io.fenceline.client.FencelineClient.await;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Targets;
import io.fenceline.guard.Refused;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.ReceiptText;
import io.fenceline.receipt.RollCall;
import io.fenceline.receipt.Target;
import io.fenceline.receipt.VerificationException;
import io.fenceline.receipt.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The demo's steps. It prints only what it observed, and fails on any unexpected result. */
record Demo(DemoCluster fleet, FencelineClient client, Consumer<String> output) {
  /** The two receipts, in full, and the first one's roll call. All have been verified. */
  record Result(Receipt pausedWorker, Receipt cutOffHost, RollCall rollCall) {}

  private static final String REVOKED = WorkerMain.refusal(Refused.Reason.REVOKED);
  private static final String LEASE_EXPIRED = WorkerMain.refusal(Refused.Reason.LEASE_EXPIRED);

  static Result run(Consumer<String> output)
      throws IOException, InterruptedException, VerificationException {
    output.accept("Starting 3 log nodes, and 2 hosts with an agent and 3 workers each.");
    try (DemoCluster fleet = new DemoCluster()) {
      fleet.start();
      try (FencelineClient client = FencelineClient.open(fleet.files().profile())) {
        return new Demo(fleet, client, output).tell();
      }
    }
  }

  private Result tell() throws IOException, InterruptedException, VerificationException {
    heading("1. Three patients let an app read their records");
    String ada = grant("ada");
    String ben = grant("ben");
    String cho = grant("cho");
    say("Each job carries its grant's ticket, which a worker's guard checks as the job acts.");
    runJobs("ada", ada, fleet.workers(), WorkerMain.RAN);
    runJobs("ben", ben, fleet.workers(), WorkerMain.RAN);
    Receipt paused = revokeWithPausedWorker(ada);
    Result result =
        new Result(paused, revokeWithHostCutOff(ben, cho), await(client.rollCall(paused.id())));
    audit(result);
    return result;
  }

  private Receipt revokeWithPausedWorker(String ticket) throws IOException, InterruptedException {
    Worker paused = fleet.workersOn(DemoCluster.NEAR_HOST).getLast();
    heading("2. Ada revokes while " + paused.name() + " is frozen, with a job of hers waiting");
    // The reply also shows that its last job has ended, so it is not paused inside one.
    paused.awaitLease();
    paused.process().signal("STOP");
    paused.process().tell(ticket);
    Receipt receipt = revoke("ada");
    say("The receipt did not wait for the frozen worker: the table that it must read before it");
    say(
        "acts already holds the revoke. The roll call shows it silent. Now it wakes, and takes the job.");
    paused.process().signal("CONT");
    expect("ada", List.of(paused), REVOKED);
    return receipt;
  }

  private Receipt revokeWithHostCutOff(String revoked, String valid) throws IOException {
    List<Worker> cutOff = fleet.workersOn(DemoCluster.FAR_HOST);
    heading("3. Ben revokes while " + DemoCluster.FAR_HOST + " is cut off, and cannot hear of it");
    fleet.cutOffFarHost();
    Receipt receipt = revoke("ben");
    say("That took a lease's length. A host that cannot renew its lease stops by itself.");
    runJobs("ben", revoked, fleet.workersOn(DemoCluster.NEAR_HOST), REVOKED);
    runJobs("ben", revoked, cutOff, LEASE_EXPIRED);
    say("The network returns. The host learns of the revoke before it gets a new lease.");
    fleet.reconnectFarHost();
    for (Worker worker : cutOff) {
      worker.awaitLease();
    }
    runJobs("ben", revoked, cutOff, REVOKED);
    runJobs("cho", valid, fleet.workers(), WorkerMain.RAN);
    return receipt;
  }

  private void audit(Result result) throws IOException, VerificationException {
    heading("4. An auditor checks the receipts offline, with the cluster's public key alone");
    Verifier verifier = Verifier.parse(Files.readString(fleet.files().publicKeyFile()));
    String file = "";
    for (Receipt receipt : List.of(result.pausedWorker(), result.cutOffHost())) {
      file = new String(await(client.receiptFile(receipt.id())), UTF_8);
      Receipt proven = verifier.verify(file.getBytes(UTF_8));
      verifier.verifyRollCall(await(client.rollCallFile(receipt.id())), proven);
      say("Receipt " + receipt.id() + " and its roll call: VERIFIED");
    }
    try {
      verifier.verify(file.replace("\"ben\"", "\"cho\"").getBytes(UTF_8));
    } catch (VerificationException e) {
      say("A copy with another patient's name in it: NOT VERIFIED, " + e.getMessage() + "\n");
      return;
    }
    throw new IllegalStateException("a changed receipt passed as good");
  }

  private String grant(String patient) {
    return await(client.grant(new Grant(target(patient), 0)));
  }

  private Receipt revoke(String patient) {
    long id = client.revoke(target(patient)).await().id();
    Receipt receipt = await(client.fullReceipt(id));
    RollCall call = await(client.rollCall(id));
    output.accept("\n" + ReceiptText.render(receipt, call).indent(4).replaceAll("(?m) +$", ""));
    return receipt;
  }

  private static Target target(String patient) {
    return Targets.grant(patient, "sleep-tracker", "lab-results");
  }

  private void runJobs(String patient, String ticket, List<Worker> workers, String expected)
      throws IOException {
    for (Worker worker : workers) {
      worker.process().tell(ticket);
    }
    expect(patient, workers, expected);
  }

  private void expect(String patient, List<Worker> workers, String expected) throws IOException {
    Map<String, List<String>> byAnswer = new LinkedHashMap<>();
    for (Worker worker : workers) {
      byAnswer.computeIfAbsent(worker.answer(), _ -> new ArrayList<>()).add(worker.name());
    }
    byAnswer.forEach((answer, names) -> {
      String where =
          names.size() == fleet.workers().size() ? "every worker" : String.join(", ", names);
      say("  %s's job on %s -> %s".formatted(patient, where, answer));
    });
    if (!List.copyOf(byAnswer.keySet()).equals(List.of(expected))) {
      throw new IllegalStateException("every answer should have been '" + expected + "'");
    }
  }

  private void heading(String text) {
    output.accept("\n" + text + "\n" + "-".repeat(text.length()));
  }

  private void say(String text) {
    output.accept(text);
  }
}
