# The console called an old receipt fully guarded

## Who found it
An independent tester, a model, who read the fix for R1.

## How it showed
A receipt's row lost its warning of a component with no gate as soon as any component joined or left.

## Cause
The page knew only the newest version of the registry.

## Fix
It fetches the version that a shown receipt names, one at a time, and keeps the weak guards of up to 1,000 versions.

## Test
`ConsoleVerdictsIT.aReceiptOfAnEarlierRegistryStillNamesAComponentWithNoGate`.
