# Open: a mass of receipts holds up acceptances

**Found by** the national runs. Release 0.6.0 had it too, with 2,667 ms.

**How it showed.** The leader's region was lost at the peak. The election delayed acceptances by 688 ms. Three seconds after the fence wait had ended, and 50,000 receipts had fallen due together, they took up to
2,238 ms. An earlier run had 948.

**Cause.** It is not proved. The leader refused nothing, and by its own clock no acceptance took over 578 ms. [The likeliest cause](../windows-by-rate-and-delay.md#after-an-election) is that answers stand behind megabytes
of receipts in the client's one stream.

**Fix.** None was tried. A narrower window for replies, or a stream of their own for receipts, comes next.

**Test.** There is none yet. It has shown only between machines.
