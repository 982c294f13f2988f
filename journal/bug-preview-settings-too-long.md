# A preview with large settings could not start

**Found by** reading the source, and then shown on real processes.

**How it showed.** A preview with a setting of 60,000 bytes of HTML was judged bad: "argument list too long". The limit for settings is 64 KiB.

**Cause.** The whole environment went to the sandbox's helper as JSON in one variable. JSON takes six bytes for a `<`, and Linux takes no variable of over 128 KiB.

**Fix.** Each variable goes by itself, unescaped, under a prefix that keeps it from acting on the helper.

**Test.** `TestTheLargestSettingsReachTheProgramUnchanged` in `internal/supervisor/sandbox`.
