# H31: `TMOUT` killed valid children

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
With `TMOUT` exported, each effect's child was killed after that many seconds.

## Cause
Bash's `read` takes it as a timeout, and the watching shell took that for the component's death.

## Fix
The shell unsets it, and turns off any options that the environment has set.

## Test
`StuckIT.shellsIdleTimeoutDoesNotEndAValidChild` failed with the jar of 0.3.0. Its script then exited with 0.
