# J38: A new leader forgave a preview token's uploads

**Found by** reading [the entry on the admin API](admin.md). A test then showed it: a token that had used up `previews.programs` could upload as much again after each change of leader.

**Cause.** Who had uploaded the programs that no preview names was only in the leader's memory. The hour before a sweep also begins again with each leader, so the uploads could pile up.

**Fix.** Each such upload first stores an empty object under `meta/charges/`, whose key has its digest, size and fleet. The quota is counted from a listing of those, and the sweep deletes
them with their programs. A list in the fleet's record would be rewritten by each step of a rollout, and a controller of fa2ef7c would drop it.

**Cost.** One listing and one write for each upload by a preview token.

**Tests.** `TestATokensUploadsKeepToTheirQuota`, which had expected the forgiveness, and `TestOnlyLongUnusedProgramsAreDeleted`.
