# PATH4: `send` and `follow` took a cut answer for a whole one

**Found by** a tester (a model).

**How it showed.** A gateway stopped, and `send` returned 15 of 61 parts of a detached answer as a whole 200. `follow` ended as if the app had. Apart from that, `send` followed `Location: /rooms/café` to the cell `room.cafÃ©`.

**Cause.** After `Connection: close`, Node.js takes any end of a body for the right one. Only `sluice.Stream`'s events had an end mark. And `send` gave a header's bytes to `URL` as if they were letters.

**Fix.** Leaving out `Connection: close` is not enough, since any proxy may add it, and so does `net/http` as it shuts down. So `send` asks for a mark with `sluice/end` in `Accept`.
A body without a length then ends in a random text that the header names. That covers `sluice.Stream` too. Detached events get `:end`, and the comments that keep `follow` from giving up on a quiet stream.
The old word `sluice/exchange` could not ask for the mark, because pages with the client of 0.6.0 would show it as data. `send` now escapes a redirect's bytes above 127.

**Cost.** Such an answer is never cached. An answer that the app has compressed with anything but gzip or deflate gets no mark.

**Two more finds** by another tester (a model). `follow` ran a detached request again whenever that was quiet for 50 s, which the comments end (`TestQuietDetachedEventsGetComments`).
And `send` took a compressed body that decodes to nothing for a cut one. No mark can follow what `fetch` decodes, and decoding at the gateway would let a preview send a bomb.
So the gateway renames `Content-Encoding`, and `send` decodes the body once it has seen the mark (`TestACompressedDetachedAnswerIsMarkedToo`).

**Tests.** `TestOnlyAWholeDetachedAnswerEndsInItsMark`, `TestClosingIsNotSaidOfABodyWithoutALength`, and "a body that lacks its promised mark is not whole" and "a redirect's bytes name the same path as they do to fetch" in `client.test.ts`.
