# `revoke` exited with 0 while a declared component was absent

## Who found it

A model that read the code and the manual of 0.5.0.

## How it showed

The receipt named the component, but a script saw success.

## Cause

That was by design, since there is nothing to wait for.

## Fix

A revoke or a hold by the command now exits with 4 then.

## Test

`AuditorIT`, which used to assert 0.

## Cost

A script that takes 4 for failure now fails while a declared component restarts.
