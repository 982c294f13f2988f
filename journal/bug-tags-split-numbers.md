# Tags split a page's numbers

An independent tester of the gate's fixes (a model) found that `$19.99` to `-<b>$19.99</b>` passed, while `<span>$</span>19.99` was held. So was `3 items` to `(3 items)`.

Each tag counted as a space, and [a number](bug-comparison-misses-signs-and-headers.md) took in whatever touched it.
An inline tag or a comment now parts words, but not a number from its sign, currency or fraction. A bracket counts only if the pair encloses the number alone, as accounts write a negative one.

Dropping inline tags altogether would be simpler. But a row of links would become one word, so an added link would hold a release, and a random token would hide its neighbours.
The cost is that `(120 EUR)` for `120 EUR` is only added punctuation.

`TestEveryVisibleCharacterCounts` shows it.
