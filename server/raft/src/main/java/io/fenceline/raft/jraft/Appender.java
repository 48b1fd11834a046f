package io.fenceline.raft.jraft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.Task;
import com.google.common.base.Throwables;
import com.lmax.disruptor.RingBuffer;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.Lock;

/**
 * Appends a leader's entries on the thread that proposes them. The library would queue them for a
 * thread of its own, which does nothing else. That costs a wake-up in every commit, and may split
 * entries that are meant to share an append and a sync.
 *
 * <p>The library has no call for this, so it is given what that thread would give it. {@code
 * LibraryContractTest} and every test of replication run through here.
 */
public final class Appender {
  private static final Class<?> QUEUED = queuedClass();
  private static final Field LOCK = field(NodeImpl.class, "writeLock");
  private static final Field QUEUE = field(NodeImpl.class, "applyQueue");
  private static final Field STOPPING = field(NodeImpl.class, "shutdownLatch");
  private static final Field ENTRY = field(QUEUED, "entry");
  private static final Field DONE = field(QUEUED, "done");
  private static final Field TERM = field(QUEUED, "expectedTerm");
  private static final Constructor<?> NEW_QUEUED;
  private static final Method APPEND;

  static {
    try {
      NEW_QUEUED = QUEUED.getDeclaredConstructor();
      NEW_QUEUED.setAccessible(true);
      APPEND = NodeImpl.class.getDeclaredMethod("executeApplyingTasks", List.class);
      APPEND.setAccessible(true);
    } catch (NoSuchMethodException e) {
      throw changed(e);
    }
  }

  private Appender() {}

  /**
   * Returns false, having done nothing, if that would overtake queued entries or wait for the
   * node's lock, which the library holds while it syncs a vote.
   */
  public static boolean tryAppend(NodeImpl node, List<Task> tasks) {
    try {
      Lock lock = (Lock) LOCK.get(node);
      if (!lock.tryLock()) {
        return false;
      }
      try {
        boolean free =
            QUEUE.get(node) instanceof RingBuffer<?> queue
                && queue.remainingCapacity() == queue.getBufferSize()
                && STOPPING.get(node) == null;
        if (free) {
          List<Object> queued = queued(tasks);
          ScopedValue.where(LibraryPool.APPENDING, true).call(() -> APPEND.invoke(node, queued));
        }
        return free;
      } finally {
        lock.unlock();
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot append: " + Throwables.getRootCause(e), e);
    }
  }

  private static List<Object> queued(List<Task> tasks) throws ReflectiveOperationException {
    List<Object> all = new ArrayList<>(tasks.size());
    for (Task task : tasks) {
      LogEntry entry = new LogEntry();
      entry.setData(task.getData());
      Object queued = NEW_QUEUED.newInstance();
      ENTRY.set(queued, entry);
      DONE.set(queued, task.getDone());
      TERM.setLong(queued, task.getExpectedTerm());
      all.add(queued);
    }
    return all;
  }

  private static Class<?> queuedClass() {
    try {
      return Class.forName(NodeImpl.class.getName() + "$LogEntryAndClosure");
    } catch (ClassNotFoundException e) {
      throw changed(e);
    }
  }

  private static Field field(Class<?> owner, String name) {
    try {
      Field field = owner.getDeclaredField(name);
      field.setAccessible(true);
      return field;
    } catch (NoSuchFieldException e) {
      throw changed(e);
    }
  }

  private static LinkageError changed(ReflectiveOperationException cause) {
    return new LinkageError("this version of the Raft library appends in another way", cause);
  }
}
