# A Unix socket's bytes are read after the receipt

## Who found it
A reviewer, a model, who read the manual and the code of release 0.3.0.

## How it showed
An effect wrote to a Unix socket, and its peer read the bytes after the receipt.

## Cause
A write puts them straight into the peer's receive queue.

## Why no fix is possible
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

So the argument has three steps. The reader alone decides when it calls `read`. No call of the sender's, and not its
death, empties the reader's queue. And the receipt has a deadline. Only a write that is never made is safe, and to refuse
it unless its destination is declared would leave that write with less protection than it has now.

## What was narrowed
`UnreadBytes` keeps a permit that arms no timer for as long as `SIOCOUTQ`, or a pipe's `FIONREAD`, is above zero. After a
revoke it runs out within about 2 s. A reader that is only a little behind is thus done before the receipt. The manual
states the rest. Draining a pipe on an abort was not built, since it would take other patients' valid bytes too.

The guard needs a copy of the descriptor, as most writers close at once. The first version kept that until the effect
ended, and `WaysOutIT` hung: its effect closes a socket and then reads the peer to its end. The copy now goes as soon as
the original is closed and the queue is empty.

## Test
The two tests of a reader in `LimitsIT`. `OpenBugsIT.readerOfAUnixSocketGetsNothingAfterTheReceipt` is an expected failure.

## Two more attempts
- **A smaller queue.** With the least `SO_SNDBUF`, a stalled reader's queue fell from 238 kB to 8.7 kB. But sending 512 MiB took 0.62 to 0.75 s of the sender's processor in place
  of 0.10 to 0.17 s, in three runs each, and a whole record still fits. That was not worth five times the cost for every program that reaches PostgreSQL in this way.
- **Saying so in the receipt,** as an audit proposed. This is from reading. A receipt lists the components of the registry's version at its revoke, so a mark that is made when the wait
  runs out reaches only later receipts. To mark a component at its first such write would work with today's formats, as for a plain topic, but would call every user of a
  Unix socket not fully guarded. The receipt does name the component under `open_work`. A true answer needs a field there, from the guard's slot to both verifiers.
