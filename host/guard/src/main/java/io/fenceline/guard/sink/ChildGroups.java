package io.fenceline.guard.sink;

import io.fenceline.guard.internal.linux.DeathSignal;
import io.fenceline.guard.internal.linux.SystemCalls;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * The process groups of one child and its descendants, which the kernel kills when this process
 * dies. A killer that is itself a process could be paused with them, and would wake too late.
 */
final class ChildGroups {
  private final Map<Long, DeathSignal> tied = new HashMap<>();

  /** Call it before the child runs its command. */
  synchronized void tieLeader(long pid) throws IOException {
    tied.put(pid, DeathSignal.ofGroup(pid, pid));
  }

  /** Adds any groups that those processes or their descendants have made for themselves. */
  synchronized void tieOthers(List<Long> roots, LongPredicate isMember) {
    for (var each = tied.entrySet().iterator(); each.hasNext(); ) {
      var group = each.next();
      if (!SystemCalls.canSignal(-group.getKey()) && !SystemCalls.canSignal(group.getKey())) {
        group.getValue().release();
        each.remove();
      }
    }
    for (long pid : trees(roots)) {
      // In this order, since the leader is in this process's own group until it is a member.
      if (isMember.test(pid)) {
        tie(pid, SystemCalls.groupOf(pid));
      }
    }
  }

  /** Those processes and their descendants. It reads no other process. */
  static List<Long> trees(List<Long> roots) {
    List<Long> all = new ArrayList<>(roots);
    for (int i = 0; i < all.size(); i++) {
      all.addAll(childrenOf(all.get(i)));
    }
    return all;
  }

  private void tie(long member, long group) {
    try {
      if (group > 1 && !tied.containsKey(group)) {
        tied.put(group, DeathSignal.ofGroup(member, group));
      }
    } catch (IOException goneOrAnotherUsers) {
      // No signal of this process's could reach it.
    }
  }

  private static List<Long> childrenOf(long pid) {
    File[] threads = new File("/proc/" + pid + "/task").listFiles();
    return threads == null
        ? List.of()
        : Stream.of(threads).flatMap(ChildGroups::childrenOf).toList();
  }

  private static Stream<Long> childrenOf(File thread) {
    try (InputStream in = new FileInputStream(new File(thread, "children"))) {
      String pids = new String(in.readAllBytes(), StandardCharsets.US_ASCII).strip();
      return pids.isEmpty() ? Stream.of() : Stream.of(pids.split(" ", -1)).map(Long::valueOf);
    } catch (IOException gone) {
      return Stream.of();
    }
  }

  synchronized void killAll() {
    tied.values().forEach(DeathSignal::kill);
    tied.clear();
  }

  synchronized void release() {
    tied.values().forEach(DeathSignal::release);
    tied.clear();
  }
}
