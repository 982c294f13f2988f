package migrator

const RelistPause = relistPause
