# An agent that stops during a long effect holds all receipts

## Who found it
A reviewer, a model, who read the manual and the code of release 0.3.0.

## How it showed
With no standby, the receipt of an unrelated grant waited until the host's lease was out.

## Cause
The host cannot leave the registry while an effect is open, and no agent is left to say which grants that has.

## Why it is open in part
The host now leaves with a list of its open grants. That list is one log entry, so it has at most 80,000 cells, and a guard
of release 0.4.0 does not keep to it. Aborting the effects would fail valid work at every restart
([leaving-hosts](../leaving-hosts.md)). The wait is within the bound.

## Test
`ReportsTest.agentThatStopsDuringALongEffectHoldsNoOtherGrantsReceipt` passes, and the same beside work on very many grants is
an expected failure.
