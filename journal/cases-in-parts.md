# Proving a case of any size

## The problem
A bundle ends at 200,000 revokes, since a node holds it in its heap and the others gather it again. A breach day has
millions. The manual told the user to cut the case by time, and nothing checked that the pieces met.

## Options
Only the last was built, and none was timed.

| Option | Why not |
| --- | --- |
| Stream one bundle of any size | The manifest, the tally and the multi-proof are each of the whole, so a failure starts it all again, and both verifiers need a new format. |
| Cut by receipt id | A manifest's selection has no first id. That is a new leaf, and a new entry for the log. |
| Have the command bisect the time | Each miss gathers up to the limit, and a burst within a month takes about 18 misses. |
| Have the node bring `until` forward to where a part is full | Chosen. |

Each part is an ordinary bundle, whose tally already says that it is whole up to a time. So parts prove the case if each
`from` is the `until` before, and no signed format changes. They go into a zip file, so that older verifiers and the Node
one can read them once unzipped. The command tries one bundle first, so a case that fitted before gives the same file.

Dropping the last part leaves a true proof of a shorter time, just as a bundle with `--until` is. `verify` accepted it, and
its title named that time, until [a later fix](bugs/zip-without-an-end-passes-for-case.md).

## What is left
The console saves only one bundle. The Node verifier does not check that parts meet. A large export does not resume, and it
has been run only to 210,000 revokes.
