# Fixed: after the clocks stepped ahead, sign-ins were judged by the old time

A tester, a model, stepped three nodes' wall clocks. An issuer's token that had expired still signed in, and a fresh one with `nbf` was refused, so no host could enrol.

Tokens were judged by the earliest time that the nodes cannot rule out, which goes on from before a step. That suits the cluster's own credentials, which must not all expire because of a wrong clock. An issuer's times
are by wall clocks, and a wrong refusal only delays a sign-in, so they are now judged by most nodes' wall clocks.

A node that has yet to hear most wall clocks falls back on the earlier rule, so no token is taken that was refused before as expired.

`SteppedSignInTest` steps three running nodes an hour ahead, and failed before.
