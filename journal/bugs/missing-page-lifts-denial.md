# A missing page lifted a denial

## Who found it
A model tester, on release 0.5.0.

## How it showed
Page 1 closed a denial, and the missing page 2 had its replacement. The old permit's grant came back, with exit status
0.

## Cause
A missing page put off only revokes, and was named only if it put one off.

## Fix
Such a run stores a version that lifts a denial as provisional, which lifts nothing in later runs either. It always
names the page.

## Test
`IncompleteKnowledgeIT.aDenialIsLiftedOnlyOnceNoPageIsMissing`. I saw the failure on the jar of 0.5.0. The tester's
script now holds.

## What failed, and wrong guesses
The first fix caused a loss, which `ConsentModelIT.anExportThatIsLoadedPageByPageCostsNoGrantItsTickets` caught: the
denial that was kept went on to revoke when the last page was loaded. The record now marks such a denial, which stops
new grants and holds live ones.

## Cost
A new permit on a page that is present is still granted, though its denial may be on the missing page. The run says so.
