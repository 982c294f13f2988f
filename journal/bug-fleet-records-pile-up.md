# N42, N43: What piles up in fleets' records

**Found by** a review of what grows without a bound (a model). Both are open, and no fix was tried.

**N42.** A record keeps the last 25 releases, and every one since the last that reached every cell. Any of those may hold cells, and a repair needs its program and settings. The change that
adds a release sees only the record, which does not say which hold cells. A fix would have the controller save that, and a mistake there would leave cells with no program to run.

**N43.** A deleted fleet leaves a record of 63 bytes with no ID. Deleting the key is unconditional, so it could land late, on a new fleet of that name. A name that is used again takes no more room.

**Scripts:** `rollouts/failed_releases_pile_up.py` and `rollouts/deleted_fleets_leave_records.py`.
