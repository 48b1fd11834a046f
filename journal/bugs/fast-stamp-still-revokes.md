# A clock that was ahead still revoked permitted grants

## Who found it
A model tester, who tried to break an earlier fix.

## How it showed
An opt-out's exception lost its ticket, and so did a portal's grant under an app's other name.

## Cause
An empty version that only marks the patient took away the permits of the version that was ahead. The wait for a
replacement looked at one name.

## Fix
That marker is added only if no permit is left, and the wait covers both names.

## Test
Two tests in `IncompleteKnowledgeIT`, and `ConsentTimelineIT`.

## What failed, and what is left
My first fix passed its own test, which stopped at the hold. The model test went on to the next load, and failed because
the grant was revoked there.

## Cost
Not measured.
