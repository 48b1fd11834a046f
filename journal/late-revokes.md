# A revoke that is sent late

## The problem
Two callers revoke on the strength of something old: `revoke --evidence` repeats what a restore dropped, and Keycloak ends the grant that a consent once gave. Each named its target,
and so ended whichever grant had that name by then.

## Options
| option | flaw |
| --- | --- |
| Look first, and then revoke | This was how `--evidence` worked. Beside a portal that was granting, it ended 81 of 1,668 new grants. A second run also could not tell what the first had sent. |
| Revoke, and name what was ended | The grant's data is gone by then. |
| Name the expected epoch, as a grant does | Keycloak has stored only tickets, and a wider target has no single epoch. |
| **Name the one ticket that may be ended, or none** | Chosen. The log decides as it applies the entry. |

A used key is looked up before the condition, so a repeat gets its first receipt. A refusal leaves the key unused. A late copy of a refused request can do no harm, as a dead ticket never returns.
If nothing is live, the revoke is applied as usual, so its receipt still waits for work under the old ticket.

## Older nodes
A node of release 0.3.0 would pass over the new field and revoke. Its API refuses the parameter, and an upgraded node forwards no such request to an older leader.
Keycloak's pending rows of that release hold their tickets too, but are the user's own No. So a ticket that limits its revoke is stored with a mark before it.
