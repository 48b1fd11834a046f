# C13. The client crashed beside HAPI 8.4

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
`FencelineClient.open` threw `NoSuchMethodError` with the Jackson that HAPI brings.

## Cause
The profile's reader and the verifier used methods that Jackson 2.17 lacks.

## Fix
They use older ones, and all tests of HAPI's JPA storage now run on Jackson 2.17.1.

## Test
`HapiJpaIT.theClientOpensAndReadsReceiptsWithHapisOwnJackson` failed on release 0.3.0, and passes now. The script that first showed the bug now exits
with 0.
