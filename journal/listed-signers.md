# Auditors' files list the signers

## The problem

[The cluster's key could forge a proof alone](bugs/cluster-key-forges-proofs.md). Old receipts had to keep verifying,
old key files had to keep their withdrawals, and a cluster of 0.5.0 had to upgrade node by node. Nothing here was timed,
since the check is one look-up for each signer.

## What we chose

`receipt.pub` has a line for each signing key, with its node and its quorum, and an endorsement counts only if it says
the same. Receipts did not change by a byte. The file replaces the record `signing-keys`, which is now only read.

## The options

| Question | Option | Verdict |
| --- | --- | --- |
| What is listed? | Only the keys | The cluster's key could endorse one stolen key with a quorum of one, or as two nodes. |
| | The keys, and one quorum for the file | After growing from three nodes to five, either old receipts fail or two of five suffice for good. |
| | Each key with its node and quorum | Chosen. |
| What does a rotation do? | It drops the former keys | Every exported receipt would fail, though nothing was stolen. |
| | It keeps them until `key withdraw` | Chosen. A withdrawal is a line, so it survives when an old file is joined to a new one. |
| How does an auditor learn of new keys? | The former majority signs the new list | It needs a format and the former keys, which a restore may lack, and a thief of former keys could use it. |
| | The operator sends the file | Chosen. |
| Where is the version? | On the first line | A cut file could then never pass as an old one, but the manual promised the key there. |
| | On the second | Chosen. `verify` says when a file lists nobody. Old verifiers refuse the new lines. |
| What do nodes hold? | The list | A node would refuse the signatures of every member that was added or rotated after it, and a node of 0.5.0 would not start. |
| | The key and the withdrawals | Chosen. A peer has already shown its certificate, and the auditor checks again. |

## What the upgrade cannot know

- The old record has keys but no quorums, and the endorsements were overwritten. Guessing today's quorum would refuse
  true receipts from before a growth. Such a key is listed without terms, so a forger needs it and the cluster's key.
- Up to 0.3.0 there was no record. `key publish --signers-of` takes those keys from a receipt that the operator vouches
  for. The refusal of an unlisted key does not print a line to paste, since that would invite listing a forger's.
- Withdrawals were only in auditors' files, so a new file would have brought stolen keys back. `key publish --with`
  takes them over, and an auditor can append the new file to the old.

## What it costs

Auditors and witnesses need the new file after each rotation, new node, restore or recovery. Until then they refuse new
proofs, with a message that says so. Three tests and a recorder had kept a file across such a step, and now fetch it again.

At first the witness read the file only at its start. `WitnessIT` then failed: after a restore it got "does not list" where it
should have heard of the fork. The witness now reads the file for each request.
