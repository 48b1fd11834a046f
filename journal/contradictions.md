# Where the manual contradicted itself

## The problem
A model that listed the promises of release 0.3.0 found 17 places where two pages disagree. Where one page promises and
another excuses, the behaviour is a bug and the promise stays. Where only the words differ, they were corrected.

| | What | Settled as |
| --- | --- | --- |
| 1 | Wall clocks and receivers | The bug `frozen-receiver-stores-late`. |
| 2 | A job without a ticket | A bug of the Kafka connector. |
| 3 | "Revoked is always true" | Words for a made-up ticket, which will never be valid. The lagging lookup is part of `mass-of-ends-pauses-work`. |
| 4, 5, 17 | What "accepted" means, what a host must reach, and when the four seconds start | Words. |
| 6 | Harm between callers | One token's share was fixed. The rest is `bulk-revoke-refuses-grants`. |
| 7 | A single key | Left as it is. The page of promises itself names the cluster's key and those of 0.1.0, which need a theft. |
| 8 | Roles | Words. |
| 9 | What the gate lets through | Bugs of the guard, and words in the README. |
| 10 | The upgrade of an agent | Words in the operator's page, and the bug `agent-stop-holds-receipts`. |
| 11 | Open work and roll calls | The bugs `kill-is-guessed-from-the-time` and `catch-up-names-work-in-every-receipt`. |
| 12 | Exports | The bugs `large-revoked-record-breaks-download` and `csv-download-omits-in-silence`. |
| 13 | Restarts with a minority gone | Words in the README, and the bug `reboot-beside-a-loss-stops-the-log`. |
| 14 | A reader's ticket | Left as it is. A new row that holds only what the request sent is that app's data, so no row that it only changed is lost. |
| 15 | The JDK's HTTP client | Words. It is safe inside an effect, and the starter refuses it under a `RestClient`. |
| 16 | Credentials end | Left as it is. The promise links to the section with both exceptions, and removing them would lock out a cluster of 0.1.0 or block an election. |
