# Open: a replacement that was never loaded costs a held grant its ticket

## Who found it
`BusyExportsIT`, in a run of 150 seeds just before the last landing. It passed 145, which include the 20 that CI runs.

## How it showed
In seeds 135 and 145, a withdrawal was held. Its replacement was itself replaced before any load showed it active, and
the next Consent got a new ticket. In seeds 46 and 127, a busy export had a withdrawal from before it began and no
replacement, and revoked.

## Cause
A permit that is dated after a held withdrawal counts as a new consent, so that old tickets do not return. In seed 135
the export had inactive Consents that may bridge the two, and `Pauses.replaces` looks only at active ones. In seed 145
the one between was not in the files. For seeds 46 and 127, the likely cause is that the replacement was corrected to
another patient during the export, but I did not confirm that.

Seed 79 fails for another cause, and there the model asks too much. An incomplete export showed both the withdrawal and
an outdated, active version of the Consent before it.

## What was tried
I printed the five histories, and had no time for a fix. The next step is to follow a chain of inactive Consents in
`replaces`. I left the model as it is.

## Test
Run `BusyExportsIT` with `-Dseed=135 -Dseeds=1`. No expected failure is in CI.
