# One busy revoker shut out everyone's grants

Found by a model's stress test. With 20,000 single revokes open under one token, another token's grants waited up to 11 s. `Admission` refused every grant while 1,500 revokes were open, whoever had sent them.

Each token now keeps a sixteenth of its grants meanwhile, and has [its own share](../callers-shares.md) of the leader's reserve. Tests: `RefusalTest`, `AdmissionTest` and `CallersSharesTest`.
