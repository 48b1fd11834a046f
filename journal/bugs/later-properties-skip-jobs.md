# Properties that were set on a container later could skip jobs

## Who found it
A model tester, as a lead from reading.

## Cause and fix
The starter set and checked `auto.offset.reset` once, as a factory made the container. An application that then replaced the container's
properties got Kafka's `latest`, with which a group that has lost its offsets skips jobs. The check is now made for each consumer too, as it is made.

## Test
The case `reset-later` of `WiringIT` started without the fix.
