# A receipt did not name unencrypted topics

## Who found it

The author of encrypted values, a model.

## How it showed

A producer listed a topic in `fenceline.plain.topics`, and its component's row in a receipt looked like any other. The
compact JSON did not even show a component that only observed.

## Cause

A producer is made after its guard has registered, and a member of the registry never changes. The compact form had
nothing about the members' enforcement.

## Fix

Each such topic is a member of its own, whose owner is the component. No readable job is sent until that member has a
lease. It needs no new format, and older readers already call an enforcement that they do not know weak.

We had turned a second guard down, since it changes the write gate and leaves with its producer. The member has only a
guard's thread and slot, and belongs to the component's guard. To declare the topics before the guard opens would have
broken every program that lists one, and the enforcement's 128 bytes hold few names.

The compact form has `"fully_guarded": false`. The full form must not, since older verifiers refuse an unknown key.

## Test

`GuardedQueueIT.aReceiptNamesATopicWhoseRevokedJobsStayReadable` and the test after it, and
`ClaimsTest.theCompactFormShowsThatAComponentOnlyObserves`. The black box's judge checks the field against the registry.

## Cost and what is left

Each pair of a guard and a plain topic takes a thread and a slot, and counts as a component. Its first send waits for the
registration. That was not timed. A receipt speaks for running components, so it does not name a topic whose writers have
all stopped, or have sent nothing since they started. A node of an older release leaves the compact field out.
