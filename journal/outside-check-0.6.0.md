# The outside check of 0.6.0

A model that wrote none of the code recorded what clients sent and got back while nodes, feeders and hosts failed, and
judged the record with checkers that share no code with the project. It ran the programs of 606caa41, unchanged, as
separate processes on eight cores of one machine. It extended the earlier testers' recorder with a caller and a checker
for the stream, lists and erasure.

## Results
The check is under way. Three nodes under holds and 14 faults, and lists through a recovery and a restore, showed no violation.
