# A child that has exited leaves bytes in a socket

## Who found it
A reviewer, a model, who read the manual and the code of release 0.3.0.

## How it showed
An effect's child wrote to a slow peer and exited. The kernel delivered the bytes after the receipt.

## Cause
The guard can reset only a socket of which it has a descriptor, and it copies those just before it kills a child.

## Why it is open
Once the child has gone, its socket belongs to no process, and resetting it needs `CAP_NET_ADMIN`. Copying while the
child lives is a race that a short child always wins, and a copy keeps the connection open after the child has closed
it. Only stopping the child at each `connect` or `close`, by `ptrace` or by a seccomp listener, would be exact. Both
need native code between fork and exec, and take `setuid` programs or debuggers from the child. Neither was built.

## Test
`OpenBugsIT.socketOfAChildThatHasExitedSendsNothingAfterTheReceipt` is an expected failure.
