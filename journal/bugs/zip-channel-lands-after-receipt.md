# H23: a zip entry's channel was not followed

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A record that was written through `Files.newByteChannel` reached the zip file after its receipt.

## Cause
Only the entries' streams had hooks.

## Fix
Both kinds of channel have them too.

## Test
`DeferredOutputIT.channelOfAZipEntryIsHeldLikeItsStream` failed with the jar of 0.3.0. Its script then exited with 0.
