# K42: one damaged file made the simulator's judge excuse every host

## Who found it
A reader of the code of release 0.3.0, a model.

## How it showed
It was read, and no run showed it. Once a fault had damaged any file, or only planned to, unnamed open work and a false
"barred" passed on every host for the whole run. So did an agent that found damage which no fault had caused.

## Cause
One flag for the whole world.

## Fix
Each host keeps the time of its first damage. The judge excuses only that host, and only receipts and roll calls from
after that time.

## Test
`SimulatorTest` runs its 400 seeds under the stricter judge. Seeds 0 to 999 all passed it, so it had hidden nothing
there.
