# The store's credentials were fetched twice

**Found by** CI on a busy machine, where `TestEachProviderOpensTheBucket` got two keys from its mock, 36 ms apart.

**Cause.** A caller found no keys, and was held up until another's renewal had ended. It then began its own.

**Fix.** A renewal does nothing if the keys have changed since its caller looked.

**Test.** `TestACallerThatARenewalOvertakesBeginsNoOther`.
