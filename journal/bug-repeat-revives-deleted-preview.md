# K5.33: A late repeat brought a deleted preview back

**Found by** a reading of [the journal](resetting-previews.md) (a model).

**How it showed.** `preview create` was repeated with its key after the preview had been deleted, and made it again.

**Cause.** The receipts went with the preview.

**Fix.** The record that a removed preview leaves has a short hash of each of its last 32 requests or keys, and the name's next preview inherits them. A repeat is refused.
It is not answered as a success, since a job would then use a preview that is not there.

**Cost.** That record has 15 more bytes for each request. A job that is run again after its preview has expired needs a new key.

**Test.** `TestALateRepeatBringsNoDeletedPreviewBack`.
