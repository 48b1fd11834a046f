# One token could use up all apps for good

Found by a model's stress test. A token with the role `grant` named a million apps in 26 s, and nothing frees one.

A token may now name [a tenth of those that are left](../callers-shares.md) in a day, and an alert fires at 20,000 in an hour. A cluster that has already used them up gets none back. Test: `CallersSharesTest`.
