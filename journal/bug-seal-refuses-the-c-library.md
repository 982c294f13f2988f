# The sandbox refused the C library's ways to look up a name and to make a folder

An independent tester of what Sluice assumes of other software (a model) found that a TypeScript app could not fetch its keys from a host's name when sealed, nor use a folder in `os.tmpdir()`. Nothing was compared, and a preview answered 500.

The filter's list was made for Go. On amd64, glibc uses `mkdir`, `rmdir`, `unlink` and `rename`, where Go uses their `at` forms. Its resolver sets `IP_RECVERR`, and uses `sendmmsg` and `FIONREAD`. With those allowed, a fetch in `admit` still failed: Node.js 24 sets `IP_TOS`, and throws outside the call if it cannot.
These are now allowed, with the other older forms of calls that already were. Landlock guards paths however they are named. Only sealed processes get `sendmmsg` and those options of the IP level.

A file's mode and times still cannot be changed, since Landlock does not guard those.

`TestAProgramInCCanUseItsOwnDirectoryAndNoOther` and `TestASealedProcessCanMakeTheCallsOfTheCLibrarysResolverWhileItIsOpen` show it.
