# A confined token used up a patient's grants for all apps

A model tester found it. One batch of 10,000 grants to the token's own app filled the patient's row. No other app could then get a grant of
her, for good, since a revoke keeps the row's entries.

The ledger's limits count by patient, and it did not know that a caller is confined. A request to grant now says so, and may take each app
to a tenth of each limit. A share for every caller would have refused what release 0.5.0 accepts. Counting in the API would race with other nodes.

Ten apps together can still fill a row. `ConfinedTokenTest` has the case.
