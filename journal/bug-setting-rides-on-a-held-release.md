# A setting rode on a held release, and a deployer lifted an admin's pause

**Found by** a tester who worked as a team on call would (a model).

## A change of settings

**How it showed.** A release that deleted data was held. `env set` made a release of that same program, so accepting the setting shipped the bug, and rolling back dropped the setting.
A revoked key's replacement also waited at a manual stage, since only a deploy had `--urgent`.

| option | verdict |
| --- | --- |
| Always use the live program | It would silently end a rollout, and could take migrated cells to a program that fails on them. |
| Always use the newest, with a warning | That was the behaviour. The warning came after the release was made. |
| Refuse, unless `--on` chooses | Chosen. A change that makes no release, such as a repeated `apply`, needs no flag. |

`--on live` makes two releases in one swap: a plain rollback, and the change on top of it. One release that was both would have been a rollback to every other rule, so `sluice rollback` would have called
the fleet already there, and could not have undone the setting. The trial runs only if cells may have a migration that the live program lacks, so a release that has had no cell costs none.
If the live release already has the settings, nothing is rolled back. Otherwise a job that always runs `apply --on live` would end every rollout.

While a rollback to a proven release is under way, its target counts as live. By the last completed release, `--on live` would have brought back the program that was being left.

**Cost.** `sluice deploy` followed at once by `env set` now fails without the flag. Cells leave the abandoned program at the change's pace, and not at a rollback's.

## A pause

**How it showed.** A deployer resumed an admin's pause. Or it deployed, which the pause held, and rolled back, which moved no cell and ended the pause.

The record now says whether an admin gave the pause. To refuse a deployer's rollback would keep a bad release on the cells. So that passes, as an automatic one does, and the pause holds the next release.
It passes only to a target that has had every cell, or `rollback --to` would release the very program that the pause was holding. A leader of 0.5.0 drops the field, and the pause is then anyone's.

**Tests.** Those in `internal/controller/admin/settings_test.go`, and on real processes those in `test/e2e/settings_test.go`.
