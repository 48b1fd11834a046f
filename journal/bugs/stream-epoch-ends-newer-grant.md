# The manual had a reader of the stream delete a newer grant's data

A tester, a model, wrote a reader from the manual, and let it fall behind by one revoke and one new grant. The manual said that a grant which is given again has a later `epoch` than the event. It has the same one,
since the event gives the epoch that the revoke began. The events of wider revokes have no epoch at all, and the manual said only to delete. The reader deleted both live grants' copies, and none when it was not behind.

The events were right, and the OpenAPI text described them rightly, so the manual was mended. Giving wide events the epochs of all their grants was not built: a whole app can have millions.
