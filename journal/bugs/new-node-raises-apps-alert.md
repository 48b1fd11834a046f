# A new node raised the alert about apps

## Who found it

A tester, a model, with a real Prometheus.

## How it showed

A node was scraped before `node add`, and `FencelineAppsRunningOut` then fired for an hour.

## Cause

An empty node has a million apps left, and the rule took each node's fall by itself.

## Fix

The rule takes the fall of the lowest figure among the nodes.

## Test

`deploy/prometheus/alerts.test.yml`. It fails on the old rule.

## Cost

None.
