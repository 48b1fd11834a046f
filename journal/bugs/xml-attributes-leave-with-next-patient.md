# An XML writer sent a revoked patient's attributes with the next patient

## Who found it
A model tester.

## How it showed
Jobs shared the JDK's `XMLStreamWriter`, with `IS_REPAIRING_NAMESPACES`. Ann's job ended with an attribute and a flush.
After her receipt, Bob's job wrote an element, and her attribute first reached the file.

## Cause
Such a writer keeps an open tag until the next call ends it. The guard
[followed only the buffer beneath](refused-bytes-leave-with-next-patient.md).

## Fix
`XmlTags` notes the work that adds to a tag, and the call that ends it runs under that work's tickets. If that is
refused, the tag stays open and the writer fails from then on. To end the tag at another work's first call would have
broken a program whose next effect adds an attribute to it.

## Test
`GateIT.andSoDoesOneThatKeepsATagToRepairItsNamespaces` failed without the fix.

## Cost
Each tag and attribute of the JDK's writer passes a hook, which was not timed.
