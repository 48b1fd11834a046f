# M26: a cipher kept more than was tracked

## Who found it
A reviewer, a model, who read the manual and the code of release 0.3.0.

## How it showed
While GCM decrypts it keeps everything, and `close` wrote a revoked writer's bytes.

## Cause
Only the last 32 writers were remembered.

## Fix
Writers are remembered for as many bytes as the cipher says it has yet to put out.

## Test
`DeferredOutputIT.cipherThatKeepsEverythingNeedsEveryWritersTicket` failed with the jar of 0.3.0.
