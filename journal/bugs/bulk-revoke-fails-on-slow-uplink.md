# A bulk revoke failed on a slow uplink

Found by a model. At 2 Mbit/s, `revoke --file` revoked nothing in three runs, since the client took its own upload for the node's silence. [The node now confirms progress](../diallers.md). Test: `SlowLinkIT`.
