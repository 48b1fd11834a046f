# Two tests of the guard failed before they reached their fault

## Who found it
A fixer, a model, who ran 82 classes, nine at a time on eight cores.

## How it showed
The crowd of the known bug [starved-crowd-is-killed](starved-crowd-is-killed.md) ended before it had said `open`, as
`CrowdIT`'s [once did](timed-tests-share-cores.md). `StuckIT` waited 20 s in vain for its child's first write.

## Cause
The crowd opens 16,384 effects, and was in `OpenBugsIT`, which shares the machine. The known bug itself
struck too soon, as its file tells. `StuckIT`'s 20 s included the start of a JVM.

## Fix
The crowd's test was moved to `CrowdIT`, which runs alone. In the next full run, both of that class's other cases lost their
component after it, so it is back in `OpenBugsIT`, where it can fail on a busy machine.

The move may not have been the cause. Without it, on an idle machine, the case with 1,024 full sockets passed once, hung
once, and was cut short once. Of three runs at once, one of the two on 76505274 lost its component in both cases. The
guard's own threads [waited behind the crowd](../crowds-and-locks.md).

`StuckIT` waits for its component to
have started the child, and then for the write.

## Test
`LimitsIT.componentThatGetsNoProcessorToEndItsEffectsIsKilled`, and the two tests of a component's child in `StuckIT`.
