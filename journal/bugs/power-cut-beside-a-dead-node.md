# A limit: after a power cut, the log waits for a dead member

The survivors cannot tell this from [an old disk beside a lost one](trust-can-lose-a-revoke.md), so to start could lose an
accepted revoke. What can be done is to have dead members removed before the power fails.

The alert for a node that is down depended on Prometheus scraping it, and so ended when the dead node was taken out of the
scrape. The living nodes now count the members that do not answer, and `FencelineMemberGone` pages after 15 minutes.
`alerts.test.yml` tests it, and `RestartMarkTest.aPowerCutBesideADeadNodeLeavesTheLogWaitingForIt` asserts the wait.
