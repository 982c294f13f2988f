# A key with a space made an error be forwarded as information

**Found by** an independent tester of the clients (a model).

**How it showed.** An app logged an error with a key that had a space. The forwarded line had the level INFO, and no cell or request.

**Cause.** Package slog quotes such a key. The parser knew only quoted values, and so took the line for no record.

**Fix.** It reads a quoted key too.

**Test:** `TestAKeyMayBeQuoted`.
