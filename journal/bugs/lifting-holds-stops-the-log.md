# Lifting many holds stopped the log

## How it showed
A tester, which was a model, lifted the 1,000 holds of a patient with 10,000 grants all at once. Another token's revokes waited for up to 20.6 s, and every guard was refused for up to 17.7 s.

## Cause
A lift names only ids, and the weigher went by a request's targets. So each weighed as one small item, although it reads and rewrites her whole row on every node.
A batch of lifts also had her row read ahead once for each hold.

## Fix
`Footprints` says what each kind of request goes through, in a switch that a new kind must join. For a lift it reads the holds' targets, and only if the ledger has any large row. A lift that is too heavy is now refused
before it enters the log. Reading ahead takes each patient once. See [limits by bytes](../limits-by-bytes.md).

## Test
`WeightsTest.aLiftWeighsAsMuchAsARevokeOfWhatItsHoldCovers` and the row `LIFT` of `EveryRequestIT`. Neither was run on the old code. With the fix, the script's slowest acceptance took 0.4 s, and no guard stopped.

## Cost
Not timed. In a ledger with a large row, the leader's loop reads two small rows for each hold that a lift names. Lifts of a large patient now queue, and some get 429.
