package io.fenceline.guard.sink;

import io.fenceline.guard.internal.linux.Linux;
import java.util.List;

/**
 * Keeps a child and its descendants from opening TCP connections. The kernel goes on sending what
 * an ended process had queued, and nobody can then reset that. Datagrams and Unix sockets keep
 * nothing back, so they stay.
 *
 * <p>A seccomp filter needs no privilege, but must be set between the fork and the command. Neither
 * Java nor a shell can do that, and Perl can.
 */
final class ChildNetwork {
  static final String RULE =
      "a child process that is started under tickets can neither open a TCP connection nor gain"
          + " privileges, since no revoke could stop what it had sent. Read its output and send that"
          + " from the component, or declare the program if it never gets patient data";

  /**
   * Its arguments are the architecture, the numbers of {@code prctl} and {@code socket}, and the
   * command. Each line of the filter is an operation, the lines to skip if true and if false, and
   * an operand.
   */
  private static final String LAUNCHER =
      """
      my ($arch, $prctl, $socket) = map { 0 + $_ } splice @ARGV, 0, 3;
      my ($load, $and, $equal, $least, $return) = (0x20, 0x54, 0x15, 0x35, 0x06);
      my $filter = pack '(SCCL)*',
        $load, 0, 0, 4,
        $equal, 0, 13, $arch,        # Another architecture's calls have other numbers.
        $load, 0, 0, 0,
        $least, 11, 0, 0x40000000,
        $equal, 8, 0, 425,           # io_uring_setup, as a ring can make sockets.
        $equal, 0, 8, $socket,
        $load, 0, 0, 16,
        $equal, 1, 0, 2,             # AF_INET
        $equal, 0, 5, 10,            # AF_INET6
        $load, 0, 0, 24,
        $and, 0, 0, 15,
        $equal, 2, 0, 2,             # SOCK_DGRAM
        $equal, 1, 0, 3,             # SOCK_RAW
        $return, 0, 0, 0x0005000d,   # EACCES
        $return, 0, 0, 0x7fff0000,   # Allow.
        $return, 0, 0, 0x80000000;   # Kill.
      syscall($prctl, 38, 1, 0, 0, 0) == 0
        && syscall($prctl, 22, 2, pack('S x6 P', length($filter) / 8, $filter), 0, 0) == 0
        or die "fenceline: the kernel refused this child's seccomp filter: $!\\n";
      delete $ENV{PERL_BADLANG};
      exec { $ARGV[0] } @ARGV or die "fenceline: cannot start $ARGV[0]: $!\\n";
      """;

  private ChildNetwork() {}

  /** The words to put before a command. Perl ignores the child's locale and its own variables. */
  static List<String> launcher(String env, String perl) {
    return List.of(
        env,
        "PERL_BADLANG=0",
        perl,
        "-tX",
        "-e",
        LAUNCHER,
        Long.toString(Linux.architecture()),
        Long.toString(Linux.PRCTL.number()),
        Long.toString(Linux.SOCKET.number()));
  }
}
