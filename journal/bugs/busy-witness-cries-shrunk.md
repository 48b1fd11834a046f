# A witness that several commands shared made them say that history had shrunk

## Who found it
An independent tester, a model, on the running programs.

## How it showed
While revokes went on, a bundle and four loops of exports used one witness. Commands failed with `history has SHRUNK`,
which the manual explains as a lost or rewritten history. The history had only grown.

## Cause
A witness refuses a checkpoint that is older than its last. The command fetched again up to five times, and took a fifth
refusal for a shrunken history, although another caller had overtaken it each time.

## Fix
History has shrunk only if the last fetch is still shorter than what the witness knew at the first refusal. Otherwise the
command says that it was overtaken. It still fails then: the protocol gives no cosignature on an older checkpoint, and a
bundle's proofs all lead to the one that it was made for.

## Test
`WitnessOptionTest.aHistoryThatOnlyGrowsIsNotSaidToHaveShrunk` failed without the fix. Its neighbour checks that a
history which is short and growing is still named. `WitnessIT` has the expected failure of what remains,
`busy-witness-cosigns-no-bundle`.

## Cost
None.
