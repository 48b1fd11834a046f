# A refused stream of events stalled its connection

## Who found it
A fixer, a model, who asked why one test took 62 s. The test had counted a timeout as a reset.

## How it showed
A handler returned an `SseEmitter` whose early events were refused. The test's client then waited, for about 60 s over
two such requests.

## Cause
The likely cause is that Spring does not end a request whose early events fail, so that it lasts until the asynchronous
timeout of 30 s. That was inferred from the times, and not traced.

## Fix
The connection is reset if the request lacks a reader. A 403 or 503 to an asynchronous request says `Connection: close`.

## Test
`WardIT.anEarlyResultNeedsAReaderAndStopsWithItsTickets`. Its service's asynchronous timeout is now longer than the
client's, and a client's timeout fails the test.

## Cost

A refused caller must connect again. It was not timed.
