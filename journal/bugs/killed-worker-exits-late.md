# A killed worker was seen to exit after the bound

## Who found it
A full run of CI.

## How it showed
`FrozenWorkerIT` did not see its stopped worker exit within 4 s. Two other cases of that run took 14 and 15 s, where they
usually take 7 and 5.

## Cause
Starved cores are the likely cause, and not a proved one. The timer fires by 3.5 s, and each thread then needs a processor
in order to end. On four idle cores, SIGKILL came 3.42 s after the stop, and the process was gone 16 ms later. Beside
eight busy loops at nice -20, which is an agent's priority, SIGKILL came at 3.43 s. The process was still there at 5 s, and
the test failed at the same line. A process that has been sent SIGKILL runs no more of its own code.

## Test
`FrozenWorkerIT` is unchanged, and needs cores of its own.
