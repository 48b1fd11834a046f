# H29: a Python write dropped the end of an array

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
An array of 5,000,000 doubles was written with 6,445,568 bytes missing.

## Cause
Items were sliced by a count of bytes.

## Fix
The data is viewed as bytes first, in exports too.

## Test
`test_an_array_is_written_whole` in `calls.py`. It failed with the `write` of 0.3.0. Its script then exited with 0.
