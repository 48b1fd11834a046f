# H34: a killed child's socket went on sending

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
The guard killed a child, and the kernel delivered its 500,000 queued bytes after the receipt.

## Cause
Nothing looked at a child's sockets.

## Fix
An abort copies them with `pidfd_getfd`, kills the processes, and resets those that have a queue. This is only part of a
fix. It needs the right to trace the child, and does not reach one that has exited or that dies with the component. A
process that holds no descriptor can reset a connection only with `CAP_NET_ADMIN`.

## Test
`SocketQueuesIT.socketOfAChildIsResetWhenTheChildIsKilled`. Without the fix, that failed. Its script then exited with 0.
An undeclared child [can no longer connect](exited-childs-socket-drains.md), so that test declares its program.
