# A purge missed Google's soft delete behind an empty page (SIDE3)

**Found by** a tester (a model) of stores and upgrades, from Google's description of listings.

**How it showed.** `--wait` said "purged" while the bucket kept 80 deleted objects.

**Cause.** Three listings read only their first page, which may be empty although more follow: those of versions, of soft-deleted objects, and the one that confirms a 404.

**Fix.** One function follows the tokens to the first key, for all three. Azure's driver asks no such question of a listing.

**Cost.** None.

**Tests.** `TestWhatGoogleKeepsIsFoundBehindEmptyPages` and `TestAKeyThatGoogleListsBehindAnEmptyPageIsNotMissing`.
