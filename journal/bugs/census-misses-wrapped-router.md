# A census misses the targets of a router that is behind a wrapper

## Who found it

A model that tested the running system.

## How it showed

With a JDK proxy around the routing data source, the census showed no value under the old key. That key was destroyed,
and five live letters never opened again.

## Cause

The census looked through Spring's own proxies only, and took anything else for one database.

## Fix

It is that of [the routed stores](census-misses-routed-stores.md). The first version unwrapped a decorator, and took
whatever wrapped a Hikari pool for one database. A second model tester then lost five letters with a router of the
application's own, which passed `isWrapperFor` to its current target. The fixer had thought of that case, and had
dismissed it as rare. JDBC cannot tell a decorator from a router, so the census now fails at both.

## Test

`RoutesTest.soMayOneThatSaysItWrapsAPool`.

## Cost and what is left

An application with a decorator for tracing must pass its data source to `census(...)`.
