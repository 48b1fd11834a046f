# A starting agent believed a withdrawn node that answered first

## Who found it

A reader of the code and the manual of 0.5.0, a model.

## How it showed

In a test, an agent passed on what a stolen node said, although a sound node called it withdrawn a moment later.

## Cause

An agent remembers withdrawals only while it runs, and it took each message as it came. The Java client already waited
for a second node.

## Fix

A starting agent or feeder keeps the first node's messages back until a second has spoken, the other attempts have
failed, or 500 ms have passed. A request to renew does not count as speaking, since a node sends that before its list of
withdrawals. A start takes those 500 ms longer if all other nodes are silent.

An agent that reaches only the stolen node for that long still believes it. Waiting for good would stop every host that
can reach just one sound node.

## Test

`LinksTest.aStartingAgentTakesNothingFromAWithdrawnNodeThatAnswersFirst` failed without the fix.

## Cost

A start can take 500 ms longer, as above.
