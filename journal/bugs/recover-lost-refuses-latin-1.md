# `recover lost` refused a file that was not UTF-8

## Who found it

A tester, a model, on the running programs of 0.5.0.

## How it showed

It exited with 2 and "Input length = 1", although the manual says that any text will do.

## Cause

It read the file with a strict decoder.

## Fix

It replaces the bytes that it cannot read. A ticket has none.

## Test

`RecoverIT` now gives it a Latin-1 file. It was not run without the fix.

## Cost, and what is left

The printed lines show U+FFFD for those bytes.
