# H3: a printer swallowed a sink's refusal

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
In an outage of 4 s, 400 jobs that printed to a `GuardedFile` returned, and 392 lines were stored.

## Cause
The sink emptied its buffer before the refused write, and only the printer saw the exception.

## Fix
A sink records the loss on the effect, which can then only fail. Plain files and sockets do the same when a printer is
about to swallow their exception.

## Test
`GuardedFileIT.jobWhosePrinterSwallowedARefusalIsRefused` and `SharedBuffersIT.jobFailsIfAPrinterSwallowedItsFailure`
failed with the jar of 0.3.0. Its script then exited with 0.
