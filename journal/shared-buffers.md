# Buffers that jobs share

## The problem

The guard flushed each effect's buffers when the effect ended, and assumed that the bytes were that effect's and that
the flush worked. Neither holds once jobs share a stream. Whoever flushes takes everyone's bytes along, under the wrong
tickets. Whoever meets an error is the only one to hear of it, and the JDK's text encoder then drops the bytes, so that
the next flush succeeds. And the flush ran outside the program's own lock. H1 to H3, H8, H13 to H15, H19, H21 and H22
all come from this.

## Options

Only the chosen ones were built. The others were ruled out by reading the JDK's source, so they have no numbers.

- **Flush before another effect writes.** That needs a lock around each write. `BufferedOutputStream.write` is
  `synchronized`, so its hook runs with the monitor held, while a writer above it takes its lock inside. A lock of ours
  would be taken in both orders.
- **Write through everywhere.** It is exact, but it makes a system call of each byte of a `DataOutputStream`, and ruins
  compression.
- **Hold the socket from the first buffered byte.** A revoke of a job that is only sleeping would then reset a shared
  connection with an empty queue.
- **Fail an effect for every exception beneath it.** HTTP clients fail on a stale connection and send again on a new
  one. That job has succeeded.
- **Close the output after a failure.** It stops the leak, but one job's trouble would end everyone's.

## The choice

**A list of who has bytes above each descriptor.** A writer joins before its bytes enter a buffer, and leaves when a
flush of its own has returned. That flush waits for the buffer's lock, so the entry outlasts any other thread's write of
those bytes, with no lock of ours. A socket write is held for all who are listed. A hook on the failing method fails all
of them but the thread that gets the exception, and that one too if the guard or a printer is the caller. The list errs
towards too many: a job can fail although an earlier flush had written its bytes, and is then repeated.

**Writing through, over a guarded file only.** There the next layer is the effect's own memory, so it costs no system
call. The two plain buffers send each write straight on, and the encoder is emptied inside its own lock.

**Order before atomicity for a stream with state.** Gathering each effect's share of one gzip, zip, cipher or object
stream reorders it. No report had that: the comparison test found the object stream broken on 0.3.0. A stream that one
effect makes and uses is still gathered. Once a second effect uses it, both write at once.

**A lock for each deflater,** taken by every method of its stream. Draining inside each write would have needed no lock,
but ends a block for every small write.

## What failed

The first failure handlers kept only `this` in their stack frames. A second copy of the guard, in another class loader,
then made classes that did not verify. All handlers now keep the arguments.

## What is left

Bytes in a library's own buffer are still invisible, and so is a socket beneath a library's stream that is no
`FilterOutputStream`. The hooks' added cost was not measured.
