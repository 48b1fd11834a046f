# H32: a WebSocket lost its upgrade

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A WebSocket that was opened in an effect or an exempt scope sent no `Upgrade` header.

## Cause
The hook's copy of the request lost the client's own headers.

## Fix
Such a request is left alone, and the gate decides on it. Serving it for its sender would have put all later frames
under the first effect, or exempted them for good.

## Test
`SocketQueuesIT.handshakeOfAWebSocketAsksForTheUpgrade` failed with the jar of 0.3.0. Its script then exited with 0.
