# Fixed: a restore or a recovery brought sign-ins back

## Who found it
A tester, a model, with the real programs.

## How it showed
A pool that was barred before the backup enrolled hosts again. A withdrawn person's repeat of the same attempt got a working token. An issuer that was removed in the gap
gave `admin` tokens again, and nothing said so.

## Cause
A sign-in's id ended in check digits from the token key, which both commands replace, so the kept withdrawal named an id that no longer came up. And trust in an issuer
is a setting, which a backup keeps, although new keys are made just so that nothing withdrawn in the gap returns.

## Fix
- Trust names the cluster's authority of that time, as the records of credentials do, and counts for nothing under another. The operator trusts each issuer again. Only naming the kept
  issuers would have left a stolen one working until someone read the output.
- A pool's id has check digits that need no key. The same issuer's name and pool have that id in any cluster, so `withdraw` is right to know it. Comparing withdrawals by their first half
  was rejected, since it reads every setting for each sign-in, or needs a second index.
- An attempt is bound to the token key, so under a new key its repeat is refused as used. This also covers a replacement of the token key alone.

## Test
`RestoredSignInsIT`, for both commands.

## Cost
One more step after a restore or a recovery, which both commands print.
