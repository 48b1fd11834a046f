# Open: one client trails the peak at long delays

## How it showed
It is what remains of [a storm's hold on new grants](storm-holds-up-new-grants.md), and follows from a review's arithmetic. No run with the separate queues has shown it.

## Cause
The Java client has 512 places for grants and lookups, which carry 3,000 a second only while each takes under 170 ms. Its 2,048 revokes carry 10,000 a second up to 205 ms.

## What is left to try
Join waiting grants and lookups into one call, as revokes are. Time it against the slowest receipt after an election.
I did not have a refusal pause its whole queue, as was planned. A 429 can concern one grant, such as one whose end is being revoked, and that would pause all the others.
Letting a refused call keep its place for the first back-off would bound the refusals without that.

## Test
There is none.
