# A Unix socket's bytes are read after the receipt

## Who found it
A reviewer, a model, who read the manual and the code of release 0.3.0.

## How it showed
An effect wrote to a Unix socket, and its peer read the bytes after the receipt.

## Cause
A write puts them straight into the peer's receive queue.

## Why it is open
A sender cannot take them back. On Linux 7.3, the peer still read them after `close`, after `close` with a linger of 0,
and after `shutdown`. A `connect` to `AF_UNSPEC`, with which the guard resets TCP, fails with `EINVAL`. Bytes that a TCP
peer had acknowledged were also read after a reset, so the two cases are alike.

A prototype sent the bytes by `sendfile` from a memory file, so that the queue only referred to pages of the sender's.
Truncating that file took nothing back. Overwriting it did, for a pipe as well: the peer of `secret` and then `valid`
read six zero bytes and then `valid`. But it got no error, so it would store the zeros as a record, or lose the framing
of the other patients' bytes behind them. That trades a leak for damaged data, and a process that is killed overwrites
nothing.

Holding the receipt until the peer reads would end in a kill that removes nothing. Refusing such writes would stop every
program that reaches PostgreSQL or a local proxy in that way.

## Test
`OpenBugsIT.unixSocketGivesNothingAfterTheReceipt` is an expected failure.
