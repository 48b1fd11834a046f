# The twelve bugs that no design ends

## The problem

After 0.5.1, a reading of the 42 serious known issues sorted twelve of them as impossible under the project's requirements. Some had a part
that a refusal could close. The rule for those was to refuse unless that stops a use which the manual calls ordinary. A
model that had written none of the arguments then tried to break each, by reading and without a prototype.

## What was closed

| bug | refusal | why it stops nothing ordinary |
| --- | --- | --- |
| [commit-visible-before-durable](bugs/commit-visible-before-durable.md) | psycopg's `stream` and `COPY ... TO` under a ticket | The manual has neither, and a named cursor reads a large result in batches. |
| [killed-agent-saves-no-table](bugs/killed-agent-saves-no-table.md) | An agent that has no `--evidence-dir`, and cannot write its user's state directory | The manual already asked for a disk there, and the shipped units name one. |

## What was not

| bug | the refusal that would close a part | what it would stop |
| --- | --- | --- |
| [stuck-sender-outlives-its-watchdog](bugs/stuck-sender-outlives-its-watchdog.md) | Sockets where `io_uring` is forbidden | Exports on a kernel before 5.17, and in any container whose profile forbids it |
| [proxy-delivers-after-receipt](bugs/proxy-delivers-after-receipt.md) | Any byte through a visible proxy | The fourth arrangement of docs/exports.md, and every Spring service behind an ingress |
| [unix-socket-is-read-after-receipt](bugs/unix-socket-is-read-after-receipt.md) | Pipes and Unix sockets | Child processes, and a local database |
| [restored-memory-skips-the-gate](bugs/restored-memory-skips-the-gate.md) | Log nodes on virtual machines with no generation counter | Every machine that we have run on |
| [direct-effect-late-in-paused-vm](bugs/direct-effect-late-in-paused-vm.md) | Direct effects in virtual machines | The README's first example, on any cloud |

## The attempts to break the arguments

| bug | attempt | why the argument stands |
| --- | --- | --- |
| stuck-sender-outlives-its-watchdog | Write only what the peer's window and the congestion window let leave at once, and set `TCP_USER_TIMEOUT`. A slow reader then leaves nothing in the sender's queue. | It would narrow the bug to lossy paths, where each partial acknowledgement restarts that timer, so there is still no deadline. No event tells of an opening window, so every blocked sender would poll. A timeout within the lease would also reset valid downloads after one short outage. |
| proxy-delivers-after-receipt | Encrypt the body, and send each key only once the reader has confirmed the bytes before it. | The last key waits in the same buffer, and the reader needs a program of ours. |
| unix-socket-is-read-after-receipt | Hold the receipt until the queue is empty. | The reader then decides the deadline. |
| remote-write-lands-after-receipt | Delete the late copy afterwards. | It was readable until then, and the guard does not know what a peer stored. |
| direct-effect-late-in-paused-vm | Compare the clock with the log's just before the write. | The pause can come after that, as after any check. |
| restored-memory-skips-the-gate | Ask the hosts for the last position that they saw. | Hosts hear of a revoke after its acceptance, and every such message may be lost. |
| backup-lacks-directory-and-rings | Put the keys into the backup, wrapped for a public key. | The private half is then the secret that can be lost. It would make one small secret of several, and end nothing. |
| library-cache-serves-revoked, refused-bytes-leave-with-next-patient | Remember a hash of what each revoked effect read, and look for it in later writes. | Any encoding hides it, and two patients can have equal values, whose valid writes would be refused. |
| killed-agent-saves-no-table, recovery-misses-some-holds | Sync each feed before the report. | A majority can be lost between an acceptance and the first feed. It would cover reported revokes only, and put every host's disk into every receipt. |
| commit-visible-before-durable | Hide the row until it is durable. | That is a synchronous commit, whose wait has no limit, so the row could appear after the receipt. |

A second model read these arguments and eight of the bugs' pages, and broke none. It made two points. A further phase of a cell
would narrow `recovery-misses-some-holds`, and has not been tried. And the refusal of `COPY ... TO` comes once the statement has
been sent, so a `DELETE` inside it has begun, although no row is handed out.

## The dump of one table

[dump-of-one-table-is-empty](bugs/dump-of-one-table-is-empty.md) has a fix only if applications change their SQL, which was
ruled out. `pg_dump -t` skips the data of whatever is no table, and a table under that name meets its policy before any
condition that is not leakproof. [Five trials](tables-own-name.md) ended there. No sixth design was found, so it stays open.
