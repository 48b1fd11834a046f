# A census missed the targets of an application's own router

## Who found it

A model tester of [an earlier fix](census-misses-wrapped-router.md), before its release.

## How it showed

A key was destroyed, and five live letters never opened again.

## Cause

Whatever said that it wraps a Hikari pool was taken for one database.

## Fix

The census fails at any wrapper that it cannot look through.

## Test

`RoutesTest.soMayOneThatSaysItWrapsAPool`.

## Cost

An application with a decorator must pass its data source to `census(...)`.
