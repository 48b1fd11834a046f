# D7: Liquibase could not start with a user of its own

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

The gate refused its connection, and advised declaring the patients' database.

## Cause

Only Flyway was known to make its own connections.

## Fix

Liquibase is treated alike.

## Test

`WiringIT`, in its case `liquibase`. That case was not run on 0.3.0. It passes now under both versions of Boot. The
tester's script, rerun, exits with 0.
