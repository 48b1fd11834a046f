# Tokens that are confined to some apps

## The problem

In a trial of release 0.5.0, a partner hospital's token listed and revoked another app's grant, and a breached vendor's
`audit` token showed other apps' grants. Roles covered all apps.

## Where the limit lives

| Option | Verdict |
| --- | --- |
| A further claim at the end of an `flt2` token | An older node checks the MAC, reads the first six parts and ignores the rest. It would take the token for an unconfined one. |
| A setting in the log under the token's id | An older node ignores it, a lagging node lacks it, and a restore can lose it. Each of those fails open. |
| A role for each app | An older node fails to parse it, with a 500. Roles are also an enum that endpoints compare. |
| **A new prefix, `flt3`** | Chosen. An older node refuses it with 401, and the MAC covers the prefix. |

A node built from 04dc6709 gave 401 for such a token. An upgraded follower under that release's leader enforced the limit,
served the stream, and refused the calls of erasure with 503. That was tried by hand, and no test repeats it.

## Where it is enforced

Checks in each endpoint would fail open for the next endpoint. Endpoints also call the log on their own account, so
checking a body is not enough: a grant's `after` names a hold by id, and the API asks the log how that hold was closed.
`Confinement` therefore stands at three narrow places, and refuses whatever it does not name: the endpoint's label, each
request to the log, and each receipt that is shown. The log's answers are narrowed on their way back.

## What reading the code turned up

- `admin` is needed to revoke a whole app, and it also gives the rank to lift a bar. A breached vendor's own token could
  have lifted the bar on its app. A confined token now closes only holds that were placed under its name.
- A lift names an id, and has no app. Looking the id up among the open holds first has a race: a caller can name the
  next position, which is no hold at the check and is another app's at the lift. The id must be in the history.
- A list of a patient's grants names the live grants under her other spelling, of any app. That is narrowed too.
- Filtering a page of open holds leaves its `next`, which with a limit of 1 tells whether a patient has a hold in another
  app. That list stays closed, and a search with `include=holds` serves instead.
- A search for a patient and an app must keep her whole-patient revokes, since callers ask it whether a late consent has
  been overtaken. Their counts span all apps, so they are withheld.

## What stays visible

An epoch counts the revokes of the whole patient, and a caller must know it to grant. Hiding it needs an epoch for each
app, which is a new format of the ledger. The manual states it instead. A request can also be refused as too costly
because of a patient's grants to other apps, which takes thousands of them.
