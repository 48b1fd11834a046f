package io.fenceline.guard.internal.linux;

import io.fenceline.base.Libc;

/** The system calls that Java does not offer. */
public enum Linux {
  READ(0, 63),
  WRITE(1, 64),
  CLOSE(3, 57),
  LSEEK(8, 62),
  MMAP(9, 222),
  MUNMAP(11, 215),
  IOCTL(16, 29),
  SCHED_YIELD(24, 124),
  SOCKET(41, 198),
  CONNECT(42, 203),
  SENDMSG(46, 211),
  RECVMSG(47, 212),
  SHUTDOWN(48, 210),
  BIND(49, 200),
  LISTEN(50, 201),
  GETSOCKNAME(51, 204),
  GETPEERNAME(52, 205),
  SETSOCKOPT(54, 208),
  GETSOCKOPT(55, 209),
  KILL(62, 129),
  FCNTL(72, 25),
  FLOCK(73, 32),
  FTRUNCATE(77, 46),
  GETPGID(121, 155),
  GETSID(124, 156),
  STATFS(137, 43),
  SETPRIORITY(141, 140),
  PRCTL(157, 167),
  GETTID(186, 178),
  FUTEX(202, 98),
  TIMER_CREATE(222, 107),
  TIMER_SETTIME(223, 110),
  TIMER_DELETE(226, 111),
  OPENAT(257, 56),
  LINKAT(265, 37),
  PPOLL(271, 73),
  TIMERFD_CREATE(283, 85),
  FALLOCATE(285, 47),
  TIMERFD_SETTIME(286, 86),
  TIMERFD_GETTIME(287, 87),
  ACCEPT4(288, 242),
  PRLIMIT64(302, 261),
  PIPE2(293, 59),
  MEMFD_CREATE(319, 279),
  IO_URING_SETUP(425, 425),
  IO_URING_ENTER(426, 426),
  PIDFD_OPEN(434, 434),
  CLOSE_RANGE(436, 436),
  PIDFD_GETFD(438, 438);

  private final long number;

  Linux(int x86, int arm) {
    number = isArm() ? arm : x86;
  }

  static boolean isArm() {
    String system = System.getProperty("os.name") + " " + System.getProperty("os.arch");
    return switch (system) {
      case "Linux amd64" -> false;
      case "Linux aarch64" -> true;
      default ->
          throw new IllegalStateException(
              "Fenceline needs Linux on x86-64 or AArch64, not " + system);
    };
  }

  /** What a seccomp filter is told of this machine's calls. */
  public static long architecture() {
    return isArm() ? 0xc000_00b7L : 0xc000_003eL;
  }

  public long number() {
    return number;
  }

  /** Returns -1 on failure. */
  public long call(long a, long b, long c, long d) {
    return call(a, b, c, d, 0);
  }

  public long call(long a, long b, long c, long d, long e) {
    return Libc.syscall(number, a, b, c, d, e);
  }

  public long call(long a, long b, long c, long d, long e, long f) {
    return Libc.syscall(number, a, b, c, d, e, f);
  }
}
