# A purge missed lines of the log

**Found by** an independent tester of the product's guards (a model), in two ways. A JSON line stayed if a list under `to` came before its `cell`. And Sluice's own line about a stuck `OnAsk` kept the name of the asker.

**Causes.** The pattern took a field's value together with its key, and took the rest of the line for a value that was no string. The asker's name was only in the text of `handler`, where the purge knew of `OnMail` alone. That text is also cut at 200 characters, and a name may have 256.

**Fix.** `logs.CellsIn` finds the keys alone, so no value can hide a later field. A node gives a sender or an asker the field `from`, whole. The text of `handler` is still read, for programs built with 0.4.0.

Using `logs.Parse` was the first idea. It would have spared lines that the old pattern erased: those with `cell` twice or nested, and JSON that is cut short or follows a date.

**Test.** `TestScrubbingFindsACellWhateverElseItsLineHas`.
