# OA1, OA2: replacing nodes changes how many must sign

## Who found it

An independent tester, a model, on the running programs of 0.3.0.

## How it showed

Replacing two of five let two nodes sign a proof. Moving three made all three necessary.

## Cause

A new key's quorum came from the directories that were there at that moment.

## Fix

It is now that of most of the other nodes' keys.

## Test

Two tests in `SigningKeysTest`. Both fail on the jars of 0.3.0. The tester's scripts were not run again.
