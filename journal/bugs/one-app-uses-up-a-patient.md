# One app can use up a patient's limits

Partly open, and found by a tester, a model. A token that was confined to one app placed 1,000 holds on made-up scopes of one patient. The administrator's hold of that patient then got 400. One batch of 10,000 grants
kept every other app from a new grant of another patient, even after the whole app was revoked. Five fewer of each did no harm. By the code, the 100,000 holds of whole apps are shared in the same way.

The limits bound the size of a patient's row, and count by patient. A share for each app would lower what one app may have, which existing rows may already exceed, and it is a rule of the ledger, so it needs the entries' version.

The worst part is mended: past the limit a patient still has 16 places for holds of her as a whole, which no confined token can place. `HoldsTest` checks that. Other apps' narrow holds and the holds of whole apps have no such places. Her grants are
[shared out](confined-token-uses-up-a-patient.md) among confined tokens' apps.
