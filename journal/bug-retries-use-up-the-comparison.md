# A client's retries used up the comparison's time

**Found by** a tester (a model) who built an app on a model's SDK.

**How it showed.** Eight routes called a service, and tried again after 2 s and 4 s if the connection failed. In a sealed process each call fails, so each run lasted until its patience ended.
One such route added 40 s to a deploy, and eight held a release that changed only a log line.

**Fix.** An event has 100 ms from its first call on. It then ends as one that needs the network, and what it sent is compared. The tester's release went out, with the eight routes named as not compared.

| other option | why not |
| --- | --- |
| End the trial at the call itself | An event that does without the answer, as after a tracer's or a webhook's call, is compared to its end today. Those would all be lost. |
| End it at any call of the process | An exporter in the background would cut off slow trials that need no network. So only a call that has the event's context counts. In TypeScript each has. |

**What is left.** A Go client that retries without the request's context still takes its time. On a starved host, an event that would have ended soon after its call may be cut off, and its route named as needing the network.

**Test.** `TestAnEventThatWaitsToRepeatACallEndsItsTrialAndWhatItSentIsCompared`.
