# Fixed: one app could use up a patient's limits

A tester, a model, found it. A token that was confined to one app placed 1,000 holds on made-up scopes of one patient. The administrator's hold of that patient then got 400. One batch of 10,000 grants
kept every other app from a new grant of another patient, even after the whole app was revoked. Five fewer of each did no harm. By the code, the 100,000 holds of whole apps were shared in the same way.

The limits bound the size of a patient's row, and count by patient. Three changes mend it.

- Past the limit a patient still has 16 places for holds of her as a whole, which no confined token can place. `HoldsTest` checks that.
- Her grants are [shared out](confined-token-uses-up-a-patient.md) among confined tokens' apps.
- So are holds. A hold or a bar says whether its caller is confined, and may then take an app to 100 of a patient's open holds, and to 100 of the app as a whole. A connector's hold of a live grant
  is exempt, as it is from the limit. `ConfinedTokenTest.itCanUseUpOnlyItsOwnAppsShareOfHoldsAndBars` has it.

Kept places for every live grant were the other design. They need no flag, but they raise the bound on a row, and leave a grant that is not live with no room. The share refuses nothing that release 0.5.0
accepted, since that had no confined tokens.

As with grants, ten apps together can still fill a row, and a token for all apps can do so alone. That token could also revoke her.
