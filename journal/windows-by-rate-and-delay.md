# Windows by rate and delay

## The problem
A burst of 40,000 revokes took 933 / 2,132 ms in three regions, against a limit of about 520. One client kept at most 2,048 unanswered, so the burst was twenty round trips.

## The design
`Window` grows while answers are prompt, and narrows when they queue or the node refuses. `ClientWindowsTest` runs it on a simulated clock.
