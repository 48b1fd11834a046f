# P1: a value overtook the deletion marker before it

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

With no fault, a marker and then a value for one key were stored in the other order for 70 of 100 keys, so readers
deleted the value.

## Cause

The starter gave markers to Kafka's plain producer, which lingers, and values to the guarded one, which does not.

## Fix

Every record for a guarded topic goes through the guarded producer. `asProducerOfMarkers` sends one that has no value
without giving it a ticket.

## Test

`JobsIT.aDeletionMarkerIsNotOvertakenByTheNextValue`. It failed on 0.3.0 under both versions of Boot, and passes now.
The tester's script, rerun, exits with 0.

## Cost

A marker now waits for the broker, and its topic needs `TOPIC_CONFIG` as it does for a value.
