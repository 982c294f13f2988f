# J3: Writes that are acknowledged just after a bucket is put back

If an S3 bucket is emptied or put back while nodes run, they acknowledge writes for up to 5 s more, and those are lost with the rest. This entry says why that stays. It is reasoning, and nothing was built.

An append creates a new key, and succeeds in the older bucket as in the right one. S3 has no write that is conditional on another key, so only a second request can show that the log is still there.

| option | why not |
| --- | --- |
| Read the previous slot after each append, and only then answer | Every write takes two round trips. It saves no data: whoever put the bucket back has discarded every write since that copy, and one that is acknowledged a moment before the loss goes just the same. It only moves the end of the lost span by 5 s. |
| Append by swapping one key | A log would have one write under way at a time, and that key would have to hold all that is not trimmed. |
| Check more often | The span shrinks and never closes. |

After a restart, the loss is noticed only by what is remembered outside the store. If the controllers' directories were put back with it, the whole cluster is as it once was, and no process can tell. A loss of only the last second
is missed because the witness is saved once a second; to close that, every write would wait for a controller's disk.

`sluice store` has neither gap while its clients run, since each request carries the newest position that its client has seen.
