# M3: A query's text, an alias as a key, and an edited session length

**Found by** an independent tester of the operator's tools (a model).

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `cell query` showed two Latin-1 texts as the same. | JSON replaces each byte that is not UTF-8 with one character. | Such a text is shown as `CAST(x'…' AS TEXT)`, which can be pasted into SQL. A bare `x'…'` would pass for a blob. | `TestAQueryShowsTextThatIsNotUTF8AsItsBytes` |
| The key `*var` in a fleet file made a setting named `var`. | Aliases were resolved only for values. | One function resolves both. | `TestAnAliasAsAKeyStandsForItsAnchorsValue` |
| `sluice up` dropped an edited `store.sts.sessionSeconds`. | Its flags replace the store's settings, and that one has no flag. | It is kept. | `TestAnEditedSessionLengthOutlastsARestart` |
