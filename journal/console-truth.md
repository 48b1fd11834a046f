# A console that cannot show old data as current

## The problem
The first console drew what each answer said, and warned when a request failed. With its node frozen, nothing failed until the 5 s timeout:
the browser test saw the warning after 5.7 s. Even then three panels kept their colours, and the warning scrolled away. "Healthy" meant only that
there was a leader. Searches, the latest receipts and the open receipt each drew themselves when their own answer came, so the slower answer won.

## Options
| option | verdict |
| --- | --- |
| A shorter timeout | A slow answer is still old when it comes, and a tab that wakes from sleep has no request to time out |
| Ask the other nodes when one fails | Needs cross-origin requests with the token, and still needs a rule for when all fail |
| Blank the page | Loses the names and the complete receipts, which stay true, just when someone needs them |
| **One status, aged from when it was asked for; the whole page drawn from it and from whether it is current** | Chosen |

A status is current for 2 s and is asked for 0.7 s after the last answer, so an answer may take about 0.6 s before the page flickers. A timer checks the age, and
needs no answer. Dimming alone was not enough, since a grey "leader" is still read as leader: states are replaced by "unknown".
In the test the warning came after 1.7 s for a frozen leader, 0.3 s for a dead one and 1.0 s for one that was cut off (one run, load average 14).

A search is an object that holds its own answer, and only the newest is drawn, so no counter of requests is needed.

## What it still cannot say
A frozen component looks like an idle one until the next revoke: guards send no heartbeat. The page used to call it "up to date" in green.
It now says only that no revoke waits for it, and states the limit under the table.

"Took 4.8 s" beside "deadline 4.0 s" was true and read as a broken promise. They measure different things, so the table has both:
when access stopped, and when the receipt came.

Isolating each identifier's direction was my first plan for Arabic names. Three isolated parts with dots between them still cannot be told from
one that holds a dot, so each part has its own column.
