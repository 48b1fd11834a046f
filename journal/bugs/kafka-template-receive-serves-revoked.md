# P10: `KafkaTemplate.receive` served a revoked record

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

A handler returned the record long after the receipt, even with no reader.

## Cause

Only the template's producer was guarded.

## Fix

What it receives is checked as a read, and a revoked record is absent.

## Test

`JobsIT.aRecordThatAHandlerLooksUpIsChecked`. It failed on 0.3.0 under both versions of Boot, and passes now. The
tester's script, rerun, exits with 0.
