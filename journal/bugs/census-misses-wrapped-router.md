# A census misses the targets of a router that is behind a wrapper

## Who found it

A model that tested the running system.

## How it showed

With a JDK proxy around the routing data source, the census showed no value under the old key. That key was destroyed,
and five live letters never opened again.

## Cause

The census looked through Spring's own proxies only, and took anything else for one database.

## Fix

It is that of [the routed stores](census-misses-routed-stores.md). The census unwraps a decorator, and takes only a
data source with an address for one database.

## Test

`RoutesTest.soAreThoseOfOneBehindADecorator`.

## Cost and what is left

There is no further cost.
