# A library under a shared domain was taken for the application

## Who found it

A fixer, a model, who listed it as a known issue.

## How it showed

With an application in `com.google.someone`, Guava's classes counted as its own, so their tasks got a request's tickets.

## Cause

The first two parts of a package's name were taken to name its maker.

## Fix

Under the domains that unrelated makers are known to share, three parts are compared. That left a library of the
application's own maker. No rule by origin can settle it, since the same jar is a module if its tasks carry a request's
data, and a library if they serve everyone. So such a task is now refused when it is submitted, unless its package or its
jar is known, and the message names the two lists that settle it.

| option | verdict |
| --- | --- |
| Compare the Maven groups that jars name | Tried on this build's 686 jars. Of those, 261 name no group, and 28 of the 79 makers with several jars use several |
| Take every unknown package for a library | A module's task would lose its permit on another thread, where nobody sees it, and no offset would wait for it |
| Know only the base packages | A program that opens its guard in `app.config` would be refused its tasks in `app.web` |
| Know their jars too, and those of Spring's scanned beans | Chosen. A jar that holds the guard itself has been merged, and proves nothing |

A task in the jar of the effect that gives it is followed as before, in a merged jar too, because such programs would
otherwise be refused most of their own tasks. A package that is listed as a library's is never followed. Streams and
exceptions treat an unknown class as the application's, which is their safe side.

## Test

Both of the first two cases of `LibraryCodeTest` were expected failures.
`HandOffsIT.taskOfTheMakersOtherCodeIsRefusedUntilThatIsListed` starts a real thread under each answer.
