package io.fenceline.example;

import io.fenceline.base.Ticket;
import io.fenceline.client.Targets;
import io.fenceline.harness.Directories;
import io.fenceline.harness.Wait;
import io.fenceline.receipt.Component;
import io.fenceline.receipt.Receipt;
import io.fenceline.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** Starts everything, imports, revokes, delivers a late import, and cleans up. */
public final class Tour {
  private Tour() {}

  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createTempDirectory("fenceline-pipeline");
    System.out.println("Starting Fenceline, Kafka, PostgreSQL and four workers in " + directory);
    try (var cluster = new TestCluster(directory, 3);
        var site = new Site(directory, Program.named(arguments), 1)) {
      site.startOneOfEach(cluster.addHost("host"));
      show(cluster, site);
    }
    Directories.delete(directory);
    System.exit(0);
  }

  private static void show(TestCluster cluster, Site site) throws Exception {
    site.authorize(cluster, Site.READER, List.of("ann"));
    site.authorize(cluster, "coach", List.of("ann"));
    Ticket labs = cluster.grant("ann", "labs");
    site.producer.send(Site.job("imports", labs, "1", "ann,labs,4")).get();
    site.producer
        .send(Site.job("imports", cluster.grant("ann", "vitals"), "2", "ann,vitals,8"))
        .get();
    report("After two imports", site);

    cluster.client().revoke(Targets.grant("ann", "coach", "read")).await();
    int status = site.get(site.exportPort, "coach", "ann").statusCode();
    report("Revoked the app coach, which now gets " + status + ". The diary still reads", site);

    Receipt receipt = cluster.revoke("ann", "labs");
    System.out.println("Revoked labs. Receipt " + receipt.id() + " is complete:");
    for (Component component : Objects.requireNonNull(receipt.components())) {
      System.out.println("  " + component.name() + " " + component.outcome());
    }
    report("The row is gone, and so is the mean that was derived from it", site);

    cluster.grant("ann", "labs");
    site.producer.send(Site.job("imports", labs, "1", "ann,labs,4")).get();
    report("After a new grant and a late copy of the old import", site);
  }

  private static void report(String title, Site site) throws Exception {
    Wait.until("the queues to drain", Duration.ofMinutes(1), site::isDrained);
    System.out.println(title + ": " + site.readable("ann"));
  }
}
