# The comparison missed signs, vowels and most of CORS

An independent tester who came to Sluice as a newcomer (a model) got these past it: a lost minus sign, another currency, another Hindi vowel, fewer CORS methods and headers, and a cookie that expired in 1970.

Text was cut down to letters and digits, and the lists of headers and attributes were short.
Marks now belong to their words. Text is also read as numbers with their signs, and as words with every other visible character. Each reading counts by itself, so that random punctuation in a token hides no lost word.
Splitting only at spaces was the other option. An added comma would then hold a release.

All of CORS, `Expires`, `Partitioned` and a charset now count. A body that claims a coding other than gzip is taken for bytes.
The cost is that a release which removes punctuation from a page waits.

`TestEveryVisibleCharacterCounts` and `TestTheValuesOfHeadersThatBrowsersActOnCount` show it.
