package io.fenceline.agent;

import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs each of an agent's troubles once, until it is well again. An agent that the log refuses
 * cannot tell the cluster's status, so this is the only place where its operator can learn why.
 */
final class TroubleLog {
  private static final Logger LOG = LoggerFactory.getLogger(TroubleLog.class);
  private static final int MAX_REMEMBERED = 64;

  private final Path directory;
  private final Set<String> said = new HashSet<>();

  TroubleLog(Path directory) {
    this.directory = directory;
  }

  void note(AgentStatus status) {
    if (!status.trouble().isEmpty()) {
      warn(status.trouble());
    } else if (status.serving() && !said.isEmpty()) {
      said.clear();
      LOG.info("The agent in {} holds a lease, and has no trouble", directory);
    }
  }

  void warn(String trouble) {
    if (said.size() == MAX_REMEMBERED) {
      said.clear();
    }
    if (said.add(trouble)) {
      LOG.warn("The agent in {} has trouble: {}", directory, trouble);
    }
  }
}
