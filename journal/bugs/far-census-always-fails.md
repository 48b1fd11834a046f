# A census that is far from its brokers always fails

## Who found it

A model tester of [an earlier fix](cut-off-broker-hides-spare-copies.md), first by reading and then on running brokers.

## How it showed

With 300 ms each way, a census of three sound brokers failed after a minute. It had counted in 12 s before that fix.

## Cause

Each attempt makes a new client, so that it may ask another broker, and gave it 2 s. A new client needs several round
trips for its first answer.

## Fix

Every third attempt has 10 s.

## Wrong turns

Doubling the wait at each attempt would have left only five or six attempts to get past a silent broker.

## Test

`CurrentBrokersTest.aCensusWaitsForBrokersThatTakeFiveSecondsToAnswerANewClient` uses a stand-in for the client.

## Cost

Beside a silent broker, a census makes about 13 attempts in its minute, where it made about 28.
