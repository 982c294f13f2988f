# An answer that never ends

**Problem.** In TypeScript, a `Response` with a `ReadableStream` is read to its end within the handler's transaction. One that never ends held its cell until `limits.handler`, also after its client had left.
A tester (a model) found that the official MCP client does that just by connecting: its GET gets a stream of events that stays open.

| option | outcome |
| --- | --- |
| refuse each body that is a stream | breaks `fetch`'s answers that are passed on, and a model's tokens, which the manual says are read to their end |
| give each body a second | breaks the same programs, whenever the other service is slow |
| end any handler whose client has left | A client's impatience would then decide whether a sound write is saved. The node has never let it. |
| end only the reading of a body, once its client has left | chosen |
| fail a GET of events that has not ended in a second | chosen too, since such a client does not leave |

The node knows that a handler has returned when the answer's head has come. If the body then goes on for half a second after the client has left, the event is undone. That is a refusal, so it is not recorded under an idempotency key,
and does not count against the release. It needs nothing of the guest, so it also covers deployed bundles.

A GET that answers `text/event-stream` is a subscription, and buffering one is never what its author meant. It fails with an error that names `cell.stream()`. In both cases the guest cancels the app's stream, so that its timers stop.

Another endless body, whose client stays, still holds its cell until `limits.handler`, as any handler that never ends does.

**Tests.** `TestAGetOfEventsThatDoNotEndFailsWithTheRemedy` and `TestOnlyAnAnswersBodyEndsWhenItsClientLeaves`.
