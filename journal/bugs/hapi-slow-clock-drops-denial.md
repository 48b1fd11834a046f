# A slow server's No lost to the Yes before it

## Who found it
A model tester, on release 0.6.0. Another found three more forms in my first fix: `hapi-slow-clock-ignores-withdrawal`,
`hapi-slow-clock-drops-denial-it-dates` and `hapi-overlapped-permit-undoes-withdrawal`.

## How it showed
One of two servers was 30 s behind. Its denial or withdrawal was stored with no warning, and the grant stayed live.

## Cause
A write was timed by its server's clock, and compared with the times of other servers and of the log.

## Fix
`LogOrder` puts a write after what the log has when it arrives. A plain write's stamp follows every version of its id
that is on record or under way. A new denial wins over each permit that is dated no later, and one that is dated now
also wins over permits that are ahead of this clock. An update that takes a grant away does not ask whether the grant
was made again since its stamp.

## What failed
The first fix ordered a write only against the Consents on record. It missed grants by other means, a denial that the
slow machine had dated itself, and writes that were still under way. Moving the reader's whole clock forwards was
rejected on paper, since it would end permits early.

## Test
`HapiServerIT.aDenialOnASlowServerWinsOverThePermitBeforeIt`, `aNoOnASlowServerEndsWhatWasGivenJustBeforeIt` and
`aPermitThatASlowServerHasOverwrittenDoesNotWin`. I did not run them without the fix.

## Cost
By count, a plain write makes four more reads of the log, and a denial one or two more. That was not timed.
