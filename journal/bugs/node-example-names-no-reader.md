# M29: the Node example named no reader

## Who found it
A reviewer, a model, who read the manual and the code of release 0.3.0.

## How it showed
The example served an app whose own grant was revoked.

## Cause
It sent only the data's ticket, and authenticated nobody.

## Fix
A reader shows a key, under which the service keeps its ticket, and both tickets are sent. The proxy still cannot tell
whether a service has named a reader.

## Test
`SidecarIT.theNodeServiceNeedsItsReadersOwnGrantToo`, which was not run against the old example.
