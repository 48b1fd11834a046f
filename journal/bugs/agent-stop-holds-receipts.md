# An agent that stops during a long effect holds all receipts

## Who found it
A reviewer, a model, who read the manual and the code of release 0.3.0.

## How it showed
With no standby, the receipt of an unrelated grant waited until the host's lease was out.

## Cause
The host cannot leave the registry while an effect is open, and no agent is left to say which grants that has.

## Why it is open
No fix was built. Aborting the effect would fail valid work at every restart ([leaving-hosts](../leaving-hosts.md)). The
exact fix is for the host to leave with a list of its open grants, which needs a new log entry and a new rule for seals.
The wait is within the bound.

## Test
`ReportsTest.agentThatStopsDuringALongEffectHoldsNoOtherGrantsReceipt` is an expected failure.
