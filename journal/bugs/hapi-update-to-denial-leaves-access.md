# C4. An update into a denial left access live

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A Consent became a denial and kept its `dateTime`. The answer was 200, and a permit with a later date kept its grant.

## Cause
Permits and denials were ordered by `dateTime` alone.

## Fix
A denial that an update brings counts from the write, and keeps that time in later versions. In a file, where the moment is not known, the version is
named. See [the design](../timing-a-withdrawal.md).

## Test
Each of `HapiJpaIT.anUpdateIntoADenialOutlastsEveryEarlierPermit` and
`WithdrawnAccessIT.aVersionThatTurnsIntoADenialUnderItsOldDateIsNamedBesideALaterPermit` failed on release 0.3.0, and passes now. The script that
first showed the bug now exits with 0.

Checked again with the FHIR jar of release 0.3.0 in place of today's. These failed on it:
`aVersionThatTurnsIntoADenialUnderItsOldDateIsNamedBesideALaterPermit`, `anUpdateIntoADenialOutlastsEveryEarlierPermit`.
