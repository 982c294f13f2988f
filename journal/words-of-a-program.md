# Naming routes and keys without users' values

A route that no router names is named after its path's first word. For `GET /:name/profile`, that word is a user's name. An independent tester (a model)
[saw such names](first-use-of-typescript-and-the-comparison.md) in a dry run and in the status. The comparison had a check of its own, which had been
[patched twice](comparison-noise.md#keys-that-are-users-data): it searched the program's bytes. A Go program's strings lie end to end, so that finds `/tim` in `/time`.

| option | why not, or why |
| --- | --- |
| Name no route after its path | Sound, but an app on another router would have one route for each method. A rare route would hide among the others, for the judge and in the samples. |
| Show a word once many cells have had it | A well-known user's profile is read from every cell, and a rare route from one. Nodes would also disagree about a name, and change it in mid-count. |
| Search the program's bytes everywhere | It shows short names, which are the commonest. |
| **Show a word only if it is a whole word of the program** | What can be shown is a list that was fixed before any user came. |

Only the last was built. A route's word must begin one of the program's paths, since the Go runtime has `mark` in the middle of one.

A bundle's words are easy to list. An executable has no table of its strings, but each begins where an instruction or a pointer refers to it, and ends where the next begins.
That takes one instruction's form on amd64 and two on arm64. A reference that is missed joins two strings, and so hides their words. The test builds a stripped program, a
position-independent one and one for arm64. The first version missed the fields of the second, whose types are in another section.

The list is read at its first use, so an app whose routes all have names never reads it on a request's path. The paths of the package's own test program took 7.7 ms to read, on a busy machine.

A word that is not on the list becomes `*#` and one byte of its hash. So routes are still told apart. The table of differences drops that byte.

## What it costs

A Go app that routes with `switch r.URL.Path` loses its short routes' names, since the compiler turns such a string into numbers in the code. So does a TypeScript app that looks
its handlers up by a key without the slash. Both are judged as before, and `SetRoute` gives them names again.

A user who is called `notes`, in an app that has `/notes`, is shown as that route. The name is then the program's as much as the user's.
