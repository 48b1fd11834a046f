# Holds in the API and the signed history

## The problem
A hold takes a position and gets a seal, exactly as a revoke does. Everything that reads the history assumed that each position is a revoke. The search for
what ended a grant takes one epoch off for each record that covers it. The Consent connector refuses a consent that is older than any record it finds.
`revoke --evidence` revokes whatever a receipt names. Each would have turned a hold, or even a lift, into a wrong answer or a loss.

## Options
These were weighed by reading those callers, and only the last was built. Nothing here was measured.

| Option | Verdict |
| --- | --- |
| A flag beside a revoke's fields, under the same leaf | A reader that ignores the flag sees a revoke. Clients of 0.4.0 ignore unknown fields by design. |
| A record and a receipt type of its own | It would repeat the index, the seals, the roll calls and both verifiers' checks of components. |
| The same record, with its own kind of leaf and a new format | Chosen. |

## The choice
- Each action has its own letter in the leaf, so removing or changing `hold` breaks the proof. Format 4 makes an older client or verifier refuse the receipt.
  Plain revokes keep their bytes, in leaves and on disk.
- A search matches only revokes unless it asks for more. That one default covers bundles, tallies, case summaries, endings and the connectors, old ones too.
- A success means that what was asked for stands. A repeated key whose hold has been lifted is refused, and so is a revoke of a hold that was lifted first.
  Returning the first receipt, as a revoke's key does, would have reported access as stopped while it flowed.
- A hold's rank is whether its token had the role `admin`, whatever the target. Ranking by target would let a portal lift an incident's hold on a patient.
- Listing needs `audit`. Showing a token only its own holds would have answered "none" where others' were open.

## What it costs
A hold that becomes a revoke, and a revoke with a bar, have format 4 too, so that the history shows what closed a hold and why an app is barred. A search
finds them, so a connector of 0.4.0 fails on that app until it is upgraded. The manual has clients upgraded before the fleet is declared.

## Not built
Batches of holds over HTTP, lifting a whole case in one call, and holds in bundles. The log already takes the first two.

## Wrong turns
The console's section on holds first stood below the receipts, where on a phone it pushed a receipt's link under the header. Above them, its form had the
search's field names, and two browser tests typed their searches into it. A person could do the same, so the fields now say "to hold".
