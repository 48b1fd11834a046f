# Open: apps are never freed

A token can [no longer use them up](one-token-uses-up-all-apps.md) in less than months, but those that it has named stay counted. Freeing one means giving its number to another name, while its cell only rises and
patients' rows still have that number. Every such row would then pass for a grant to the new app, with that app's epoch. So it needs a walk over every patient or a change of the rows' format, and a model.

Counting only apps with live grants would be small, but gains under 5%, since hosts' tables have only 2^20 cells for apps.

`SpentAppsTest.anAppThatWasNamedByMistakeAndRevokedGivesItsPlaceBack` is the expected failure.
