# Interrupting LIKE

SQLite looks for an interrupt between instructions, and a `LIKE` is one instruction whose cost is the product of its operands' lengths. With 1 MB of text and
a pattern of 20 kB, a query whose context ended after 200 ms was still running after 5 s.

Lowering SQLite's limit on a pattern's length was not tried: 256 bytes on a value of 64 MiB is still 17 billion steps. So an operator's statement that says `LIKE` or
`GLOB` gets functions of Sluice's own, which look at the context every 4,096 steps. A property test compares them with SQLite's on escapes, sets, blobs, NULs and NULLs.

SQLite uses an index for a prefix pattern only with its own functions, so such a statement now scans, and its connection is closed afterwards. Apps keep SQLite's functions.
`instr` and `replace` have the same worst case. They get functions that take linear time, and so need no context, with a property test of their own.

No list of functions is complete: `trim` is quadratic too, and a view or trigger can hide any of them. So a second after its limit, the kernel abandons the
statement as it does a handler, which answers the operator and frees the cell. That alone would have left `instr` over 64 MiB on a core for days.
