# Healthy components are killed as their first jobs arrive

## Who found it
A tester, a model, who ran the drill `box-storm` on release 0.5.1.

## How it showed
With no fault, the kernel killed 420 of 1,000 components. Their restarts then starved the machine, and receipts took seconds.

## Cause
Each process loaded and compiled the guard's code during its first hundred jobs, under the kill timer. A thousand that did so together starved the log and each other for longer than a lease.

## Fix
A guard [rehearses](../first-effects.md) before it registers.

## Test
`FirstEffectIT` checks that a first effect and a first abort load no class of the guard's, and two of its lambdas at most. The suite's `crowd` fails if any component is killed.
