# Reading dotenv files

Twenty secrets took twenty commands and twenty releases. People have them in a dotenv file already, but that format has no specification, and a value that is read
wrongly is a wrong password in production.

**The parser** has since been [replaced](bug-dotenv-value-is-misread.md). It was Docker Compose's, from `compose-go`, which is maintained and reads quotes, escapes and values of several lines. `joho/godotenv` was the other
candidate. It was not tried: it substitutes variables too, and its newest version is still 1.5.1. Reading Compose's source showed four things that had to be changed from outside:

| Compose | here |
| --- | --- |
| substitutes `$NAME` and turns `$$` into `$`, and has no switch for that | Each dollar sign is hidden behind a NUL while it parses. Doubling them instead would be wrong inside single quotes. |
| takes a name without a value from the environment, or drops it | That is an error. It is usually the second line of a key that lacks its quotes. |
| reads `A= # comment` as the value `# comment` | The value is empty. |
| quotes the line in its errors | Only the line's number and the cause are kept. Even a name is not printed, since the last line of base64 looks like `NAME=`. |

An empty secret is refused, as in `secret set`: a job that writes the file from an unset variable would otherwise wipe a key.

**One release.** `deploy --env-file` changes the settings and adds the release in one swap of the record, so the old program never gets the new settings.
Under `--key`, a request's id is a hash of its content, and viewers see it. So the secrets enter it only through an HMAC under the caller's token.
Leaving them out would have taken a retry with a corrected secret for a repeat.
