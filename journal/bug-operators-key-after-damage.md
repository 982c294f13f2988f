# An operator's key ran again after its cell was overwritten while damaged

**Found by** the developer who fenced requests' keys (a model), by reading.

**How it showed.** `cell exec --key K` takes effect. The cell is damaged, and is replaced or restored. Within ten minutes a script repeats the command, and it runs again. So did `cell delete` and `cell import`,
also while the cell was still damaged.

**Cause.** A command's receipt is a row of its cell, and is lost with the rest. [The fence](bug-retry-revives-damaged-cell.md) that stands for lost records was not applied to operators, since every
command has a key and the repair itself would have been refused.

**Fix.** Only a key that an operator gives can be that of an earlier command. The command now says which kind it has. A given key without a receipt is refused while the fence stands, or while the cell is damaged
and was written in the last eleven minutes. The refusal says to run the command without `--key` if it is no repeat.

**Options.** A digest of the key in the commit's tag would tell a repeat from a new key, but not with `history: 0s`, and the damage may have taken those steps too. A receipt in the store
is not saved together with the commit, so it would only say "perhaps", at the price of a write for every command and a sweep.

**Cost.** A script that repairs a damaged cell under `--key` is refused for up to eleven minutes, and for as long as nothing says when the cell was last written. A command's own retries have no fence: they would need the damage and another operator's repair between two attempts.
Controllers and apps of fa2ef7c ignore the new field.

**Test.** `TestAnOperatorsKeyDoesNotRunAgainInACellThatLostItsRecordsToDamage`, in `internal/node/overwrite`.
