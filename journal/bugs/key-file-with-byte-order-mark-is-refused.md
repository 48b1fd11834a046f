# A public key's file with a byte order mark is refused

## Who found it

A model tester, as a lead.

## How it showed

`fenceline verify` called such a key damaged, while the second verifier took it.

## Cause

The mark became part of the key's name, from which its id is computed.

## Fix

`VerifierKey` skips a mark at the start, which covers a witness's file too.

## Test

`QuorumTest.aKeyFileMayBeSavedAsOnWindows` gives the file to both verifiers.

## Cost

None.
