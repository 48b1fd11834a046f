# The black-box check once hung after its load

**Found by** a full run of the tests, at 5bbc6111. The same check had passed 40 minutes earlier.

**How it showed.** The load ended after a minute, as usual. Nothing more was printed, and the job was cut off at 600 s. The check then deleted its record, since it took the signal for a success.

**Cause.** It is not proved. Each call to the log after the load gives up within 95 s with a message, and none came. The job had also used too little CPU for a cluster that stayed up. That points to the wait for the stopped machines.
A machine left its loop by an exception from its handler of SIGTERM. If that strikes just after `Popen.poll` has taken its lock, the later `wait` never returns. In a tight loop that hung 8 stops of 1,500, and none with the fix. The real loop
mostly sleeps, so it would be far rarer there.

I first suspected that the recorder forks while threads of its own use TLS. None of 371 such forks hung.

**Fix.** The handler only notes the signal. A check that is cut off keeps its record, and names the command that it was in. No limit, load or seed changed.

**Test.** The check then passed ten times of ten, beside the other tests. It had also passed twice without the fix, so that proves little, and the hang stays under `tests-fail-now-and-then`.
