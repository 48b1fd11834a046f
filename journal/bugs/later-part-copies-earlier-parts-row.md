# A later part copied an earlier part's row without its ticket

## Who found it

An independent tester, a model, gave it as a lead. A fixer, also a model, reproduced it.

## How it showed

In one transaction, the second `Work.begin` followed an association to a row that the first had loaded, and saved its
text in a row of another grant.

## Cause

Entities stay in a writing transaction's context, and Hibernate follows an association to one with no event.

## Fix

Once a part has left entities behind, each load notes those that it leads to as possible sources. An entity that a query
finds in the context fires no event, so each write also looks at what the entities of its sources lead to.

## Test

`ChartsIT.aLaterPartThatCanReachAnEarlierPartsRowMustSaySo`. It failed before the fix under both versions of Boot, and
passes now.

## Cost

A new refusal.
