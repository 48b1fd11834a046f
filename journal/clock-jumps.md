# Ends after a jump of the clocks

[measured-time](measured-time.md) has replaced this design. The holds at doubted ends remain.

## The problem
If a time server takes most clocks two hours ahead, the log revoked every grant that ended in those hours, and purgers
deleted the data. A run in which every clock was always wrong looks just like a right one, so that cannot be fixed. A
jump can be seen, since the boot clocks do not make it.

## Options, weighed on paper
| Option | Flaw |
| --- | --- |
| Go on by the boot clocks | The jump may be the correction, and then access outlives its end. |
| Withhold leases until an operator decides | It stops the whole fleet for a few grants. |
| Hold the ends of a forward jump for a fixed time | It does nothing for a jump back, and revokes late what has ended by any clock. |
| **Hold at the earlier of the two times, and revoke at the later** | A true correction backwards holds some grants early, for up to a day. |

The holds are ordinary ones, so they have receipts and show in the status. They are not announced as a mass of ends is,
so a jump over very many ends pauses work until they are held, at 2,000 an entry.

## Traps
- A node that is alone has only its own clock, and nodes jump one after another. So `ClockJumps` reads only while there
  is a leader, and compares with the last reading on which the nodes agreed.
- A new leader may have started after the jump, so the log records it. A follower can hear of it from the log just before
  it sees it, and must not count it twice.
- An end in the past used to be stored as the present time. With the clocks ahead, that put the end off once they went back.
