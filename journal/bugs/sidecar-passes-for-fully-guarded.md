# A service behind a sidecar was signed as fully guarded

## Who found it
A model that put a Node service behind the sidecar. The service wrote a copy to its disk 6 s after a receipt that said `kernel-timer`.

## Cause
The label came from the sidecar's own guard, which has a gate. The component that a reader of the receipt has in mind is the service, which has none.

## Fix
A sidecar registers as `kernel-timer-sidecar`. Every reader already takes a label that it does not know for a weak one, so the verifiers of 0.4.0 name it too. Reusing `-sinks-only`
would have needed the sidecar's own gate to be off. Receipts that were already signed cannot change, and the changelog says how to read them.

## Test
`PythonIT.theCallsDoAsDocumented` now expects the exact label.
