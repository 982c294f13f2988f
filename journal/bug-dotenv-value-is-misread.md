# A dotenv value was read as another, and a key's end became a name (HELD11, SIDE7)

**Found by** two testers (models).

**How it showed.** `secret import` exited 0 with a value that the file's own tool reads otherwise. A value in backticks kept them, where Node.js takes them off. `"a\tb"` got a tab, where Node.js keeps the backslash.
The second line of an unquoted base64 key ended in `==`, so it became a secret's name, which viewers see.

**Cause.** Sluice read every file as Docker Compose does. A file does not say which tool it was written for.

**Fix.** A small reader of our own takes only the forms on which the common readers agree, and refuses any other with its line. Compose's parser could not be kept: it does not say how a value was written.
A shell's own reading counts for its idioms, such as `'a'\''b'` and `$'a'`, and in full on a line that begins with `export`. Letting it count everywhere would have refused `"a\nb"` and unquoted JSON.

**The check.** 143,041 random files were given to the reader, which took 56,195. Those went to dotenv 18.0.10 from npm, `util.parseEnv` of Node.js 24, python-dotenv 1.2.2, godotenv 1.5.1 and compose-go 2.16.2. A tool's error was not counted, and no shell was run.
Each value that differed was of one of these kinds. They are still taken, since nobody means the other reading:

| form | here | otherwise |
| --- | --- | --- |
| `A= # note` | empty, which no secret may be | `# note` in Python and godotenv |
| a comment after a tab, or with a second ` #` | a comment | part of the value in Compose, or in godotenv |
| CRLF inside quotes | a line feed | Compose keeps both |
| an empty value | empty | `util.parseEnv` may drop it, or take the next line for it |

`$` was not in that check. It stays as it is, as the manual has always said, but a reference to another name of the same file is refused.

A later tester (a model) found that `export KEY="$(cat key.pem)"` was still stored as that text. It is now refused, as backticks are there.

**Cost.** Some files that were taken are now refused: an unquoted `#` or backslash, and any escape but `\n`. Single quotes mend most. One dependency is gone.

**Tests.** `TestAValueThatToolsReadDifferentlyIsRefused` and `TestWrappedBase64NeverBecomesAName`.
