# No consent could be given if the username is the patient

## Who found it
A model tester, who tried to break an earlier fix.

## How it showed
Each Yes got 503.

## Cause
An earlier fix looked for the patient only among a user's attributes, and the username is a column.

## Fix
The four such columns are read too.

## Test
`KeycloakGrantsIT.aUsernameCanBeThePatientsId`. I made no run of it without the fix.

## Cost
Not measured.
