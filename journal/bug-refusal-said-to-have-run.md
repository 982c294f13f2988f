# CORE2: A keyed write that the app had refused was later said to have taken effect

**Found by** a tester (a model), with no fault. The app saved one payment, and refused another with 409. After the cell's purge both repeats got the same answer: Sluice's own 409, which means that the first request took effect.

**Cause.** A record that is cut down keeps a failure's status, and has 409 for a success. So the app's 409 and a success were one record. A full cell's shortened answer had the same fault.

**Fix.** Sluice's own 409 is only ever for a success. The app's becomes 504 once its answer is gone, and the reason says which status it may have been. No other status of failure would be true, and the stored form stays as it is.

**Test.** `TestSluicesOwn409IsOnlyEverForASuccess` cuts every status down in random orders.

## CORE6, which stays open

After a purge, another request under a used key gets that 409 too, where it should get 422. Only a digest of the first request could tell the two apart, and a purge promises to erase it: a short body can be guessed from its digest.

| option | why not |
| --- | --- |
| Keep the digest, or a few bits of it. | It is derived from the purged user's bytes, and stays for an hour or more. |
| Answer 504 whenever the cell cannot tell. | Every sound repeat of a purging request would be told to try again, until its key ended and it ran a second time. The fault needs a client that uses one key for two requests. |
