# A download to a file was refused inside an effect

## Who found it
An independent tester, a model.

## How it showed
`HttpClient.send` with `BodyHandlers.ofFile` failed under a valid ticket.

## Cause
The client's own threads write the file, and they had no permit.

## Fix
`Download` gives them a unit of work with the sender's tickets, so that each write gets a permit of its own. A `HandOff`
would have made those shared threads wait for a lease. Only the JDK's own subscriber for files is treated so.

## Test
`TransfersIT.downloadIsWrittenToItsFileOnlyUnderItsSendersTickets` replaces an expected failure. It also requires that an
answer after the receipt makes no file. The cost was not measured.
