# Open: a deletion that no export shows leaves its grant live

## Who found it
The author of the fix for [a vanished Consent](withdrawal-beside-vanished-consent-is-silent.md), a model, by reading.

## How it showed
It was not run. A patient's only Consent is deleted, and only searches or bulk exports are loaded.

## Cause
A load visits the patients whom it shows, and the log cannot list the records of the others. An export with no time
misses a permit only beside a withdrawal.

## What was tried
Nothing was built. Listing every patient needs a new request. It would also let one tenant's export hold all of
another's grants, as [a smaller step showed](other-tenants-export-revokes-replaced-grant.md). The manual says to load
the history too.

## Test
There is none.
