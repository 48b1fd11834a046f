# Open: the observing mode does not name the statements that protection will refuse

## Who found it
A reader of the manual of release 0.3.0, a model.

## How it showed
A service inserts into a table that has no tickets yet, and the observing guard says nothing. Once the table is
protected, that insert fails.

## Cause
The mode belongs to the write gate, which sees bytes and destinations. A table's refusals come from its view and its
triggers, which exist only once it is protected, and nothing says beforehand which tables will be.

## Fix
None was tried. It would take a second kind of protection that reports and lets pass, which is a new feature, and one
under which a table would look protected and not be. The refusals are errors that name their remedy and lose nothing, so
a rehearsal on a copy of the database finds them.

## Test
`OpenBugsIT.theObservingModeNamesAWriteThatProtectionWillRefuse` is expected to fail.
