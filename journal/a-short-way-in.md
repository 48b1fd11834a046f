# A short way in

## The problem

The README had 3,045 words by `wc -w`, and two thirds of them were known issues. The changelog had 30,319, mostly on bugs
whose fixes need nothing of a user, so the steps of an upgrade were hard to find. The 920 entries in `bugs/` had no index.

## The README

The full list became [a page of the manual](../README.md#known-issues), and `KnownIssuesTest` now compares that page with
the expected failures. It also checks that the README names five issues of that page. The list is sorted by harm, with
losses first, so its first five were all losses. The README has the first three losses and the first two leaks instead,
since a reader comes to Fenceline to stop leaks. Each limit that left the README was already in the manual.

## The changelog

| Option | Why it won or lost |
| --- | --- |
| Keep only the newest release | Users upgrade one release at a time, so the older steps still hold. |
| Keep each section "Upgrading" as it was, and drop the rest | Those sections alone were about twice the aim of 6,000 words. |
| Drop every list of fixes | Many of those entries say how to tell whether the bug lost your data, which is a step too. |
| **State the shared steps once, shorten each release's own, and keep a short list of damage to look for** | It came to about 5,700 words. |

A step lost its reason where the manual or the refusal's message has it. A behaviour that a later release replaced was
dropped, as were the versions of internal formats. The lists of damage have only the likelier cases, and send the reader
to the changelog that came with that release. Commit 93a368be has the whole of the long one.

To find facts that only the changelog had, a script listed each name in backticks and each quantity of the old steps that
neither the manual nor the new changelog has. A model then searched the manual for about 60 other limits. About ten
sentences moved to the manual. That finds no fact which is in plain words and was not searched for.

## The bugs

A model read each entry's title and the first 210 characters of its cause, and gave it one of [26 kinds](bugs/README.md).
Sorting by module would have been exact, but it teaches nothing: the same late request undoes a newer one in the log, in
Keycloak, in HAPI and in a bulk file. Whether an entry is open comes from the known issues, and not from the entry.
Entries are seldom updated, and some still call a bug open that a later release fixed.

## The first commands of 0.6.0

A script took the commands and the Java example out of the README, and ran them in a network namespace of their own.

| From | What ran |
| --- | --- |
| A clone by path, and one by `file://` | The first build, `up`, `grant`, `revoke`, `receipt export`, `verify`, `down`, `demo`, and `Importer` before and after a revoke |
| The archive of `bin/release` | The same, and the Node verifier |
| The archive's Maven repository | A new project with an empty local repository built `Importer`, which ran on Java 17. |
| The archive's Python package | `pip install` into a new environment, an export that left a revoked record out, and a write that was refused |

All of that worked. Every jar, POM, the chart, the Python package and `--version` said 0.6.0. The only fault was that
`pip install` leaves `build` and an `egg-info` directory in a checkout, which git now ignores. The image was not built.
