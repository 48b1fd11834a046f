# Reading FHIR Consent

## The problem
A Consent can say far more than a patient, an app and a scope. Reading only the parts that fit would turn "for emergencies only" into
a full grant.

## What the specification's examples showed
The first plan was to take `policyRule` OPTIN with an actor as a permit for that actor. R4's own `notThem` example has exactly that shape,
and means that the nurse is shut out: a provision is "an exception to the base policy". The `signature` example uses the same untyped root
for the recipient. So a rule without a type is refused. Of the 12 examples in `hl7.fhir.r4.examples` 4.0.1, one can be applied:

| example | result |
| --- | --- |
| notOrg | revokes the patient's grants to `Organization/f001` |
| basic, notThem, notTime | refused: `provision.type` is missing |
| Out, grantor, notAuthor | refused: the actor is a custodian |
| Emergency, notThis, pkb, signature | refused: `purpose`, `data`, `securityLabel`, `code` |
| smartonfhir | refused: it names no recipient |

The reader works on the JSON tree with a list of known parts. HAPI's model would have added tens of megabytes to the command, and its
default parser drops unknown elements, which are the ones that matter here.

## Old copies
This and the next section describe 0.2.0. [Which version counts](consent-versions.md) says why they were not enough.

A grant request is safe to replay because it names its epoch, and a Consent has none. Always using epoch 0 would forbid consenting again,
and always using the current one would let last night's export undo a breach revoke. So the Consent's `dateTime` is compared with the receipts.
That made a second trap: if each nightly run revoked the withdrawn Consents anew, the last revoke would always be later than a new consent.
A withdrawal is therefore sent only if the grant is live, or has had no revoke since that date.

The searches make a repeated run the slowest. For 50,000 Consents, on a machine with a load average of about 50: 16 s to grant, 10 s to
repeat that, 23 s to withdraw, and 48 s to repeat that.

## On a server
Revokes go before the write and grants after its commit, so every failure leaves less access. The JPA server's artifacts could not be
had, so the wait for the commit is tested with Spring's transaction callbacks alone.

## Backfill
The table's own null tickets are the record of progress, and it is walked by ranges of pages, which needs no key and reads the disk in order.
It never grants, and by default leaves grants that were given again: a row does not say which epoch it came under. A million rows of 100,000
patients took 25 s on the same machine.
