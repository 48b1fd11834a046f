# Fixed: a test of a fenced consumer raced the lease

`GuardedQueueIT.aFencedConsumerHandsOverNoBatch` failed once in a full run, and in none of 24 runs alone. It lacked its valid job.

After the host is healed, the revoke reaches its table just before the lease. A poll between the two opens the revoked record, which
needs no lease, and pauses at the valid one. The run's log shows that pause. The test took that poll for the whole batch, and closed
the consumer. The job was still in its topic, so the product did right.

The test now waits for the lease before it polls. Its assertions are unchanged. Only its fixer has checked that change.
