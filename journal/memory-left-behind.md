# Comparing the memory that an event keeps

The comparison first left memory out: over a few seconds of different requests, a new cache grows just as a leak does. Running the *same* event again parts them. A cache keeps its
answer once, and a leak grows each time.

So once in each set, at a route's second sample, the new release's process collects its garbage before and after that event. If 64 KiB stay, all three processes do so, up to twelve times.
It is a difference only if the new one keeps that much every time, and four times what an old one does. A run that leaves a goroutine counts for nothing, since that may still be at work.

| option | why not |
| --- | --- |
| Compare the heaps at the round's end | It holds every release that adds a cache. |
| Look only if the new release allocates more | A release that keeps a buffer which the old one dropped allocates the same. |
| Weigh every trial | Each look collects the whole heap twice. Weighing has a tenth of a set's time. |
| A lower limit | A sealed process can send nothing, so a new queue of logs or traces grows with each event. |

These are from reasoning. `TestMemoryThatEachEventKeepsIsADifferenceAndACacheIsNone` has a leak, a cache of the same size, and a leak in both releases. Smaller leaks, and those
of TypeScript, whose heap is in another process, are left to the canary's verdict `memory`.
