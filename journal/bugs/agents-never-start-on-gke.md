# The chart's agents never started under GKE's rule

## Who found it

A tester, a model, who tried other systems' bug reports on 0.6.0.

## How it showed

With that rule on a real API server, Helm reported success and no agent's pod was made.

## Cause

GKE admits the class `system-node-critical` only where a quota names it.

## Fix

The chart has such a quota, which limits nothing.

## Test

`deploy/kubernetes/check` installs the chart with the quota's controller running. Only the tester's script has GKE's
rule.

## Cost, and what is left

No real GKE cluster was tried.
