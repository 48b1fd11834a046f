# Fixed: a witnessed bundle did not verify once a store was declared

A tester, a model, found it by following the manual. `bundle --witness` had the bundle cosigned, and not the report of erasure beside it, so `verify --witness-key` exited with 1.

Both commands that save a report now go through one method, which has it cosigned, and `erasure show --out` takes `--witness`. `AuditorIT` now declares a store before the manual's
steps. It had declared none, which is why it missed this.
