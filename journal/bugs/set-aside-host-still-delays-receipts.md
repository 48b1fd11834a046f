# A slow host hid the others, even once it was set aside

## How it showed
A tester, which was a model, set a slow host aside. Two lone revokes in five still waited 150 ms for it. Before that, revokes waited 345 ms for it, and the status named no slow host (`slow-host-is-not-named`).

## Cause
A parent's summary speaks for its slowest host until that counts as late, which took 150 ms for each lone revoke anew. That delayed the receipt, and made the other hosts look slow too.

## Fix
A host that was late with its last revoke stays excepted until it answers one in time. That would not do for a host without a lease, which changes parent every few seconds and starts afresh there.
So an agent that has asked in vain for longer than a lease says so in its reports, and those are passed on whole. An exception is always safe.

## Test
`TallyTest`, which was not run on the old code. With the fix, none of the script's 40 receipts took 150 ms, and the other script's status named the slow host.

## Cost
Not timed. Reports have a new field, which older parents ignore. If no lease is renewed for over 3.5 s while nodes are in touch, the whole fleet reports singly until leases return.
