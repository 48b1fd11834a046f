# Open: a receipt does not list what a component has declared

## Who found it
A fixer, a model, while [checking declared outputs](logs-pass-after-revoke.md).

## How it showed
A component declared an address as getting no patient data, and its row in a receipt looked like any other's.

## Cause
The registry has only the four texts that a guard puts in its slot when it opens.

## Why it is open
Nothing was built. Reading the code showed that one more text is not enough.

- A program may declare at any time, and a member never changes. To register again would abort its open effects, so a
  member needs an update that keeps its number. A bundle's steps between versions of the registry assume that none occurs.
- The slot's first page is full, and a list can outgrow a text's 128 bytes.
- Members are hashed into each receipt, and older verifiers refuse a key that they do not know. Nearly every fleet
  declares something, so every full receipt would need the new verifier.

Two designs that need no new format were weighed when [plain topics](receipt-omits-plain-topics.md) were mended. A member
for each destination would multiply nearly every fleet's count of components. A suffix on `enforcement` holds about three
destinations, and misses those that are declared later. With either, older verifiers would call every such component not
fully guarded, which would hide the ones that are not.

## Test
`OpenBugsIT.receiptListsWhatAComponentHasDeclared` is an expected failure.
