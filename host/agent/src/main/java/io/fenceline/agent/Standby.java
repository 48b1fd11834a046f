package io.fenceline.agent;

import io.fenceline.guard.internal.linux.Descriptor;
import io.fenceline.guard.internal.shm.HostDirectory;
import io.fenceline.protocol.AgentLink;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.Hello;
import io.fenceline.protocol.pb.ToAgent;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;

/**
 * Waits for the directory's agent to stop. Meanwhile it greets the log's nodes, which loads the
 * code for TLS and tries the credential and addresses. It never joins or subscribes, so the log
 * records nothing of it, and it touches neither the table nor the slots.
 */
final class Standby implements Links.Listener {
  private static final long POLL_MILLIS = 5;
  private static final long RETRY_MILLIS = 100;

  private final AgentOptions options;
  private final EventLoop loop;
  private boolean ready;

  // The loop's thread owns these.
  private final Links links;
  private final TroubleLog troubles;
  private final BitSet answered = new BitSet();
  private final BitSet refused = new BitSet();
  private String refusal = "";
  private OptionalLong cluster = OptionalLong.empty();

  Standby(AgentOptions options, CredentialKeeper credential, EventLoop loop) {
    this.options = options;
    this.loop = loop;
    links = new Links(List.of(), 0, options.logs(), credential, loop, this);
    troubles = new TroubleLog(options.directory());
  }

  /** Starts the agent. */
  interface Start {
    void run() throws IOException;
  }

  /**
   * Starts the agent once no other holds the directory. A free lock does not prove that the other
   * has stopped: it also lets go while it repairs its files, and a second standby may be quicker.
   *
   * @param onReady runs once on this thread, if a majority of the nodes answer before then
   * @throws IOException if so many refuse it that no majority is left
   */
  void takeOver(FdRecovery recovery, Runnable onReady, Start start)
      throws IOException, InterruptedException {
    try {
      while (true) {
        awaitLock(recovery, onReady);
        try {
          start.run();
          return;
        } catch (DirectoryInUseException e) {
          Thread.sleep(RETRY_MILLIS);
        }
      }
    } finally {
      loop.execute(links::close);
    }
  }

  private void awaitLock(FdRecovery recovery, Runnable onReady)
      throws IOException, InterruptedException {
    try (Descriptor lock = Descriptor.open(recovery.directory().lock(), Descriptor.Access.WRITE);
        Descriptor _ = showWaitingIn(recovery.directory());
        Descriptor readySign = HostResources.openLockFile(recovery.directory().readyLock())) {
      if (ready) {
        readySign.tryLockShared();
      }
      while (!lock.tryLock()) {
        recovery.prefetch();
        if (!ready && isAdmitted(recovery.cluster())) {
          var _ = TakeoverRehearsal.run(options);
          ready = true;
          readySign.tryLockShared();
          onReady.run();
        }
        Thread.sleep(POLL_MILLIS);
      }
    } catch (NoSuchFileException noAgent) {
      // Nobody can hold a lock that does not exist.
    }
  }

  private static Descriptor showWaitingIn(HostDirectory directory) throws IOException {
    Descriptor sign = HostResources.openLockFile(directory.standbyLock());
    sign.tryLockShared();
    return sign;
  }

  static boolean isWaitingIn(HostDirectory directory) {
    return isLocked(directory.standbyLock());
  }

  static boolean isReadyIn(HostDirectory directory) {
    return isLocked(directory.readyLock());
  }

  private static boolean isLocked(Path file) {
    try (Descriptor sign = Descriptor.open(file, Descriptor.Access.READ)) {
      return sign.isLockedByOthers();
    } catch (IOException noneEverWaited) {
      return false;
    }
  }

  private boolean isAdmitted(OptionalLong served) throws IOException, InterruptedException {
    Future<Boolean> admitted = loop.submit(() -> probeNodes(served)).await();
    if (!admitted.isSuccess()) {
      throw new IOException(admitted.cause().getMessage(), admitted.cause());
    }
    return admitted.getNow();
  }

  private boolean probeNodes(OptionalLong served) throws IOException {
    cluster = served;
    if (options.logs().size() - refused.cardinality() <= options.logs().size() / 2) {
      throw new IOException("the standby could not serve this host: " + refusal);
    }
    if (answered.cardinality() > options.logs().size() / 2) {
      links.close();
      return true;
    }
    links.tend();
    return false;
  }

  @Override
  public FromAgent hello() {
    Hello.Builder hello = Hello.newBuilder().setVersion(AgentLink.VERSION).setIncarnation(1);
    return FromAgent.newBuilder().setHello(hello).build();
  }

  @Override
  public void received(int node, ToAgent message) {
    if (message.hasRefusal()) {
      refuse(node, message.getRefusal().getReason());
    } else if (message.hasNodeState()) {
      long theirs = message.getNodeState().getCluster();
      if (cluster.orElse(theirs) == theirs) {
        answered.set(node);
        refused.clear(node);
      } else {
        refuse(node, "its log is cluster %016x, and this host's table is not".formatted(theirs));
      }
    }
  }

  @Override
  public void distrusted(int node, String why) {
    refuse(node, "its credential and a log node's do not match (" + why + ")");
  }

  private void refuse(int node, String why) {
    refused.set(node);
    answered.clear(node);
    refusal = why;
    troubles.warn("its standby is refused: " + why);
  }

  @Override
  public void receivedAll() {}

  @Override
  public void disconnected(int node) {
    troubles.warn("its standby has no link to " + links.lastFailure());
  }
}
