# How a wait ended, and checks that name releases

A timeout, a verdict and being superseded all exited 1. Only a rollout and a restore printed JSON on failure, and a rollout printed none
if its timeout passed before the first status. A script had to match the error's text.

Exit codes are released, so the answer is a field, `ending`. The place that finds out why a wait ends marks its error, and the command reads the mark.
Working it out from the last status was rejected: after `--rollback-on-failure` that status is the rollback's, and has no verdict.

Restores, migrations and drains use the same four words. Work that failed is a `verdict`, and work that was cancelled is `superseded`.
An interrupt or a lost cluster has no ending. Calling that a `timeout` would say that the work goes on, which the command does not know.

`{previous}` in a check is the release that the judge compares with, not the number before. After a bad release, those differ.
Refusing every other brace would have broken queries such as `up{job="notes"}`. Refusing none would let `{relase}` match no series, and so pass
every release. So only a lone word in braces is refused, and only when a fleet file is applied: a stored check is still asked as before.
