# KEEP4: A preview ran a keyed write twice after one slow clock was set right

**Found by** a tester (a model), on real processes. One machine had a gateway and a supervisor, and its clock was two hours behind. It was set right between a keyed write and its repeat, and the preview ran the write again.

**Cause.** A preview's keys also end by the date, since its ranges do not age while it sleeps. A key was dated by the later of two clocks, the node's and the gateway's, which here were one. But its end was judged by three.

**Fix.** A key is dated by the latest of the same three clocks that judge it.

**Test.** `TestOneSlowMachineEndsNoKeyOfAPreview`.
