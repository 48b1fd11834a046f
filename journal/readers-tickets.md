# A reader's ticket and stored rows

## The problem

A saved entity gained every ticket of its work, the reader's included. A viewer app set `viewed = true` on a laboratory's
20 rows. When the patient disconnected the viewer, the doctor saw none of them, and the purge deleted them.

## The choice

The starter cannot see whether a write holds what the app sent or what the request read, so each default can be wrong in
one direction. The options were judged by these cases, and only the last was built.

| option | the app marks a stored row | the app posts its own data | the request reads rows, then makes one |
| --- | --- | --- | --- |
| The reader's ticket always joins | Loses the row | Right | Loses a moved or derived row |
| It never joins | Right | Fails, which breaks every plain `POST` | What the app sent outlives its grant, in silence |
| Chosen: it joins only a new row that can hold nothing else | Right | Right | Fails until the code calls `carry` or `deriveFrom` |

The price is that a value which an app writes into another's row stays after the app is disconnected, unless the code
says otherwise. An update that is refused instead would have made every "mark as read" an error.

## The ways round it

Taking the reader's ticket out of the entity's callback was not enough, because the ticket travels.

| way | what happened | now |
| --- | --- | --- |
| A Kafka record that the request sends | The listener took all its tickets for the data's, and added them to the row that it changed | The record keeps the ticket, so the job still stops with the reader. A second header says that it is only a reader's |
| A task on a thread that is not Spring's | The guard carried one flat list of tickets | A permit knows which of its tickets are a reader's |
| `HandOff` | Missed at first, and found by an independent check: its task is a new effect with the flat list | The mark is copied to that effect |
| A `count` and then a bulk update | The count's tickets arrived as one source, so every updated row gained those of all counted patients | Each matched row is a source of its own, and the update fails |

The data source asks for a statement's tickets before every statement. Copying all sources each time would have been
quadratic in a request that reads many patients one by one, so the search stops at the second source.
