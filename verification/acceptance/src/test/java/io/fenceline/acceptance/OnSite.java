package io.fenceline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.Ticket;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

/** Gives each test three log nodes. A failed test leaves every process's output behind. */
abstract class OnSite {
  static final List<String> FOUNDERS = List.of("n1", "n2", "n3");

  Site site;

  /** Also knows the nodes that a test may add. */
  FencelineClient client;

  static final class InMemory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
        throws IOException {
      return Files.createTempDirectory(Path.of("/dev/shm"), "fenceline-acceptance");
    }
  }

  @BeforeEach
  void found(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory,
      @TempDir(factory = InMemory.class) Path tmpfs)
      throws Exception {
    site = new Site(directory, tmpfs, jvmOptions());
    foundLog();
    openClient();
  }

  void foundLog() throws Exception {
    site.found(FOUNDERS);
  }

  String jvmOptions() {
    return Site.JVM_OPTIONS;
  }

  /** A restore ends the token of the client before. */
  void openClient() throws IOException {
    client = site.own(site.client(List.of("n1", "n2", "n3", "n4", "n5")));
  }

  @AfterEach
  void close() throws Exception {
    site.close();
  }

  /** Starts these hosts, each with one guard, and traffic through them. */
  Traffic trafficOn(String... hosts) throws Exception {
    for (String host : hosts) {
      site.addHost(host);
    }
    site.awaitHealthy(FOUNDERS);
    Guard[] guards = new Guard[hosts.length];
    for (int i = 0; i < hosts.length; i++) {
      guards[i] = site.guard(hosts[i]);
    }
    Traffic traffic = site.own(new Traffic(client, List.of(guards)));
    traffic.awaitProgress();
    return traffic;
  }

  Ticket grant(String patient) {
    return Ticket.parse(FencelineClient.await(client.grant(Grant.of(patient, "sleep", "labs"))));
  }

  /** What becomes of a job: {@code RAN}, or the reason for its refusal. */
  static String job(Guard guard, Ticket ticket) {
    try {
      guard.run(ticket, _ -> {});
      return "RAN";
    } catch (Refused refused) {
      return refused.reason().name();
    }
  }

  /** Each node serves a sample of these receipts unchanged, with a proof that verifies. */
  void assertServed(List<Receipt> receipts, List<String> nodes) throws Exception {
    assertThat(receipts).isNotEmpty();
    Verifier verifier = Verifier.parse(Files.readString(site.file(".fenceline/receipt.pub")));
    int step = Math.ceilDiv(receipts.size(), 25);
    for (String node : nodes) {
      try (FencelineClient only = site.client(List.of(node))) {
        for (int i = receipts.size() - 1; i >= 0; i -= step) {
          Receipt first = receipts.get(i);
          assertThat(verifier.verify(only.receiptFile(first.id()).get()).with(null, null))
              .as("receipt %d on %s", first.id(), node)
              .usingRecursiveComparison()
              .isEqualTo(first.with(null, null));
        }
      }
    }
  }
}
