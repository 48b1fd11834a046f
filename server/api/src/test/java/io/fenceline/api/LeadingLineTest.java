package io.fenceline.api;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import io.fenceline.client.Targets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

class LeadingLineTest {
  /** Only the thread that applies the entries knows when it has applied them all. */
  @Test
  void onlyTheCoreSaysThatANodeLeads(@TempDir Path directory) throws Exception {
    List<String> threads = new CopyOnWriteArrayList<>();
    var recorder =
        new AppenderBase<ILoggingEvent>() {
          @Override
          protected void append(ILoggingEvent event) {
            if (event.getFormattedMessage().contains(": leading")) {
              threads.add(event.getThreadName());
            }
          }
        };
    recorder.start();
    var logger = (Logger) LoggerFactory.getLogger("io.fenceline");
    Level usual = logger.getLevel();
    logger.addAppender(recorder);
    logger.setLevel(Level.INFO);

    try (Cluster cluster = Cluster.start(directory, 1)) {
      cluster.client(cluster.files.profile()).revoke(Targets.patient("p")).await();
    } finally {
      logger.detachAppender(recorder);
      logger.setLevel(usual);
    }

    assertThat(threads).containsOnly("log-core");
  }
}
