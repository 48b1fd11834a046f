# One auditor's summaries held up all proofs

Found by a model's stress test. With 48 summaries open, another token's proof took 9 to 12 s, since both waited in one queue for two threads.

Every pool of the API now gives a token only [its share](../callers-shares.md) of the threads. Test: `FairPoolTest`.
