# Signing in through an OpenID Connect issuer

## The problem
In a trial as a user, an identity provider's token got 401, and to issue one needed the cluster's secrets. An autoscaled fleet needed a shared join file that
expires within 90 days, and a second `credential join` failed, as it would in an init container.

## Options
Only the chosen ones were built.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Where an issuer's token is checked | Once, in exchange for the cluster's own | On each request: a signature on the hot path, an outage would stop callers, and withdrawal would need a second mechanism |
| How a person approves | The device grant, with the node speaking to the issuer | A redirect needs every node's address registered, a looser content policy, and the same logic again in the command. The price is that a code can be phished, and that some organisations turn this grant off |
| How a host enrols | It gets a pool's join token for ten minutes, and enrols as before | A second way to enrol |
| Several matching rules | The first decides | Adding them up lets one rule's roles reach another's apps |
| A replay | The log records the first attempt | A token bound to a key: neither Kubernetes nor the device grant gives one |
| A sign-out | The token carries its issuer's revision | A withdrawal for each session needs a list of them |
| A search by requester | A filter on the scan | An index is a new format, and more bytes for every revoke |

The check of a token is in `common/oidc`, which the sidecar's gateway now uses too. No stored format changed: issuers and used tokens are settings, which
earlier nodes keep without reading. They refuse the new prefix `flt4`.

## What a review found
A model read the first version, and found nine faults before it landed.

- A repeat of the same attempt got a fresh lifetime and the current revision. That renewed a person's token, and undid a sign-out. It now gets the same token.
- A pool's join token outlived its issuer's removal.
- An administrator whose own issuer was removed during a slow request could trust it again.
- Two changes that crossed could lower the revision. A token now needs exactly its own.
- A hanging issuer of people's could take the places that hosts need.
- A refusal inside a group of revokes was not logged, and a logged reason could be as long as its sender liked.

The first two have tests. Three things stay as limits, and the manual names two of them: a lost approval must be begun again, and callers with no token share their
places. The third is that the records of used tokens are dropped only like other old records, after 31 days.

## What was tested
`SignInTest` uses a mock issuer, `OAuthIT` approves a device at a real Keycloak, and `ConsoleSignOutIT` does so in two browsers. `deploy/kubernetes/enrolment/check`
runs the chart's own arguments against a real API server's tokens: replayed, for another audience, of another account, and across an outage and a new key. An expired
token is tested only with the mock, since Kubernetes issues none for under ten minutes. No kubelet has run the chart.

## How fast hosts enrol
With a mock issuer and three nodes on 32 cores, 1,000 hosts took 4.1, 2.9 and 4.0 s over two shared clients. With a real `credential join` each, 24 at a time, 500 took 55 s at
a steady pace. The nodes used 124 of that run's 1,514 core-seconds, their start included, so the commands' own JVMs were the limit. A harness that opened two new clients for
each host in one JVM made only 385 in 30 s, and on a machine short of CPU it did not finish 1,000 in 200 s. I did not find out why.
