# What a receipt's words may claim

## The problem
A receipt said "No registered component read, copied or exported data". The log knows less: that every guard stopped its
guarded work. A component that only observes, or has no gate, can go on writing, and a tester showed one doing so
([R1](bugs/observing-receipt-says-stopped.md)). Receipts that are already signed must still verify, and both verifiers
compare a receipt and a bundle's summary field by field.

## Options
None was timed. They differ in formats, and not in cost.

- **A signed count of weak components in the receipt.** The compact JSON would show it, which no other option gives. But
  it needs a new format in both verifiers, old receipts would go on misleading, and it adds no evidence: each
  component's `enforcement` is already in the signed registry.
- **Leave a receipt pending while a component observes.** That is the strictest reading of "complete". It would stop
  every receipt of a fleet on the day that one team starts to adopt the guard, which is what observing is for.
- **Change only the rendering.** It mends the receipts of every release, as they are read.

## The choice
The rendering. Every claim is limited to guarded work, and weak components are named wherever the roster is at hand. A
label that the reader does not know counts as weak, so a later release's mode cannot pass for the default.

The label had to become exact first. `receiver` had meant no gate, and still does in old receipts, so a guard that has
one is `receiver-gated`.

## What is left
The rule for labels is written three times: in Java, in the second verifier and in the console. The second verifier
shares no code with the first on purpose, and the console is served as plain files. The compact JSON later got
[an unsigned flag](bugs/receipt-omits-plain-topics.md). `kernel-timer` in a receipt from before 0.3.0 had no gate, and nothing in it says so.
