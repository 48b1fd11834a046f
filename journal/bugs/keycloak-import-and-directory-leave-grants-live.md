# Two leads about unused consents in Keycloak

## Who found it
An earlier developer, a model.

## How it showed
One invalid patient id in an import cost the next users their notes. Deleting an app left live the unused consent of a
user whom the directory had lost.

## Cause
The refusal of that id was taken for a silent log. By reading, the lookup of the lost user deletes them in another
transaction, so the deletion of the app finds no patient.

## Fix
A refusal starts no pause. The deleted user's grant is now in `FENCELINE_LOST`, where the app's deletion finds it.

## Test
`KeycloakGrantsIT.anInvalidPatientIdInAnImportCostsTheNextUserNoNote` and
`anAppsDeletionEndsTheUnusedConsentOfAUserWhomTheDirectoryHasLost`. I ran neither without the fix, so neither lead was
reproduced.

## Cost
Not measured.
