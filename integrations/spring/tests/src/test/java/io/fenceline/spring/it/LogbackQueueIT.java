package io.fenceline.spring.it;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.PatternLayout;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import ch.qos.logback.core.AppenderBase;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.UnitOfWork;
import io.fenceline.testkit.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The guard's own tests cover the other logging libraries. */
class LogbackQueueIT {
  @Test
  @Timeout(120)
  void aLineThatIsRevokedInTheQueueIsWithheld(@TempDir Path directory) throws Exception {
    var mayWrite = new CompletableFuture<Boolean>();
    var written = new LinkedBlockingQueue<String>();
    try (var cluster = new TestCluster(directory, 1)) {
      Guard guard = cluster.addHost("host").guard("logger");
      var context = new LoggerContext();
      context.setMDCAdapter(new LogbackMDCAdapter());
      var layout = new PatternLayout();
      layout.setContext(context);
      layout.setPattern("%d %p %t %c %X %m");
      layout.start();
      var slow =
          new AppenderBase<ILoggingEvent>() {
            @Override
            protected void append(ILoggingEvent event) {
              mayWrite.join();
              written.add(layout.doLayout(event));
            }
          };
      slow.start();
      var queue = new AsyncAppender();
      queue.setContext(context);
      queue.addAppender(slow);
      queue.start();
      var log = context.getLogger("job");
      log.addAppender(queue);

      log.error("first");
      for (String patient : List.of("patient-ann", "patient-bob")) {
        var unit = new UnitOfWork(guard);
        unit.add(List.of(cluster.grant(patient, "labs")));
        try (Permit.Scope work = unit.makeCurrent()) {
          log.error(patient);
        }
      }
      cluster.revoke("patient-ann", "labs");
      mayWrite.complete(true);
      assertThat(written.take()).endsWith("first");
      assertThat(written.take()).doesNotContain("patient-ann").contains("withheld a line");
      assertThat(written.take()).endsWith("patient-bob");
      queue.stop();
    }
  }
}
