# Open: revokes that the Java client gives up on raise no alert of their own

## Who found it

A tester, a model, with a real Prometheus.

## How it showed

With two nodes of three down, `fenceline revoke` failed 26 times in 145 s, and `FencelineRevokesRefused` was never
pending. `FencelineNoLeader` did page.

## Cause

While no node can confirm, the Java client only probes `/readyz`, and the rule counts only refused revokes.

## Fix

None yet. Counting failed probes would also count a kubelet's, so the client's probe would have to say that a revoke
waits behind it.

## Test

Its script is an expected failure.
