# A parent that is protected after its child keeps its revoked rows

## Who found it
An independent tester, a model, who read the fix for a plain parent.

## How it showed
Such a table's revoked rows could not be purged, and did not give up their keys. No release had this.

## Cause
[That fix](revoked-child-blocks-plain-parent.md) gave the parent a trigger while it was still plain. The trigger stayed,
and took each row for a live one.

## Fix
The trigger does nothing on a protected table.

## Test
`ValidWorkIT.aParentThatIsProtectedAfterItsChildLosesItsRevokedRows`. It passes, and was not run without the fix. The
finder's script showed the bug, and now holds.
