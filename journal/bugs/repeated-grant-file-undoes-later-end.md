# A repeated file of grants undid an end that had been moved

## Who found it
A model tester, on release 0.5.0.

## How it showed
A patient extended her grant, and the repeat moved the end back with exit status 0.

## Cause
Grant files kept no record, on the belief that a repeat changes nothing.

## Fix
The log keeps a record of each batch that has set ends. A repeat leaves live grants alone and names those whose ends
differ. `--again` sets them anew.

## Test
`BulkResultsIT.aRepeatedFileOfGrantsMovesNoEndBackUnlessItIsMeantAnew`. I made no run without the fix, and had no time
to rerun the tester's script.

## What failed, and wrong guesses
A key derived from the rows would also have kept a repeat from granting rows that a hold had refused.

## Cost
Such a batch takes two more calls, whose time was not measured. The role `grant` may write records under `Grant/`. A run
that dies between a batch and its record still sets those ends twice.

## A run that dies in a batch, and repeats with `--extend`

### Who found it
Model testers found the cases with `--extend` and with holds.

### Cause
The record came only after the batch, and spoke for all of its rows alike.

### Fix
A run first records a digest of the batch's grants, and a key. A repeat sends the batch under that key if the digest is
the same, and otherwise only names the rows. The record also lists the rows that a hold refused, and those that kept an
earlier end. A hold that has no grant left to confirm refuses no row.

### Test
`InterruptedGrantsIT`. It sets up the record that a killed run leaves, and kills nothing.

### What failed, and what is left
A key alone fails because the log hashes it with the body, and an extension's body changes. A digest alone fails if the
end is moved back to just what it was. My first version owed a row that was held after it had been done, which the new
test caught. It also let `--extend` undo a patient's earlier end, which a tester caught.

### Cost
A batch with ends takes two more calls, which were not timed. After a kill, rows that the batch never reached may need
`--again`.
