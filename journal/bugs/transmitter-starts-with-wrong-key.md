# The transmitter started with another certificate's key

## Who found it

A tester, a model, on the programs of 0.6.0.

## How it showed

It said that it listens, and every handshake failed with nothing in its log.

## Cause

Nothing compared the two files.

## Fix

It makes one handshake with itself in memory as it starts, which holds for every kind of key.

## Test

`SignalsIT.aKeyThatIsNotTheCertificatesIsRefusedAtTheStart`.

## Cost

One handshake at the start.
