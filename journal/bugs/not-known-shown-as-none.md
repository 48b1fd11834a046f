# The console and the API took "not known" for "none"

## Who found it
A tester, a model, who used the console of 0.4.0.

## How it showed, and each fix
| What a user saw | Cause | Fix |
| --- | --- | --- |
| A receipt was green for up to 20 s though a component was observing. | A registry version that was not fetched yet counted as having no weak guard, and one was fetched for each drawing. | It has no value until it is fetched, and the row and the headline say so. Versions are fetched back to back. |
| A lost receipt "does not exist" after a restore. | Only an id below the newest one was checked for a restore. | Any unknown id on a restored cluster names the restore. |
| `77` was "never granted" once the grant of `Patient/77` had ended. | The hint reused a revoke's search for live near misses. | The history lists the other spelling too, at the cost of one more read. `fenceline grants` also notes it. |
| Old states of grants showed as current when the node returned. | One flag, the status's, stood for every answer on the page. | Each answer remembers the count of lapses at which it was asked for, and is unknown once that has risen. |
| A restore was listed after a later revoke. | It was always put last. | Endings are in order of id. After several restores the log does not know which one ended a grant, and the page says so. |
| "1 credential in trouble" named none. | The status had the names, and the console dropped them. | The headline names three, with their ends. |
| A receipt showed its acceptance before its request. | Each is printed by its late edge, and a follower's clock is less exact. | The page caps the request's edge at the acceptance's. The signed times are unchanged. |
| "Observing" was never explained. | | Receipts and bundles explain each weakness that they name. |

## Test
`ConsoleVerdictsIT`, `ConsoleRestoreIT` and `ReadableTest`. The browser's tests hold a request back, instead of racing it.
