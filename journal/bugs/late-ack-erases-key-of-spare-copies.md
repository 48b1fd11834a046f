# A former owner's late commit erased the key of spare copies

## Who found it

A model tester, who attacked [the group's key](retention-removes-kept-job.md#without-a-ring).

## How it showed

A Spring listener acknowledged a job after its partition had moved. The new owner had copied three held jobs by then.
After their removal from the topic and a further move, none of them ran.

## Cause

The broker takes a member's commit for a partition that it has lost, and that commit had no key. The owner committed its
key only once, and its partition was quiet.

## Fix

At first, the owner committed its key again every second. That left a gap between its last commit and the next owner's first
read. The group's key [has since been removed](groups-offset-opens-spare-copies.md), and this bug's test with it.
