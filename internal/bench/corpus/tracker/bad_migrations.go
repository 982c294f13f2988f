package main

import (
	"slices"

	"sluice.dev/sluice/internal/bench/corpus/catalog"
)

const (
	uniqueLabels = `CREATE UNIQUE INDEX labels_by_name ON labels (name)`
	needsMembers = `CREATE TABLE owner (name TEXT NOT NULL); INSERT INTO owner VALUES ((SELECT min(name) FROM members))`
	addProjects  = `CREATE TABLE projects (name TEXT NOT NULL)`
	blankTitles  = "UPDATE tasks SET title = substr(title, 0, 1)\n-- migrate:down"
)

func migrating(script string) func(*app) { return func(a *app) { a.migrate(script) } }

func init() {
	bad := func(r about, change func(*app)) {
		r.Kind = catalog.Migration
		add(r, change)
	}
	bad(about{Name: "migration-typo", About: "fails on every cell"}, migrating(`ALTER TABLE task ADD COLUMN due INTEGER`))
	bad(about{Name: "migration-empty", About: "fails on an empty database, in an idle fleet", Idle: true}, migrating(needsMembers))
	bad(about{Name: "migration-some", About: "fails on 2% of cells"}, migrating(uniqueLabels))
	bad(about{Name: "migration-some-relic", About: "fails on 2% of cells, and one cold cell failed the old release's", Relic: true}, migrating(uniqueLabels))
	bad(about{Name: "migration-one-cold", About: "fails on one cold cell"}, migrating(`CREATE UNIQUE INDEX members_by_email ON members (email)`))
	bad(about{Name: "migration-orphans", About: "breaks a foreign key in 3% of cells"}, migrating(
		`CREATE TABLE invoices (task INTEGER REFERENCES tasks (id)); INSERT INTO invoices SELECT -1 FROM team WHERE plan = 'legacy'`))
	bad(about{Name: "migration-times-out", About: "outlasts limits.handler on the largest cell, which is cold", Settings: "limits: {handler: 3s}"}, migrating(
		`CREATE TABLE sums AS SELECT sum(value % 7) AS sum FROM files, generate_series(1, (length(data) / 1000000) * 100000000000)`))
	bad(about{Name: "migration-overflows", About: "takes the largest cell, which is cold, past limits.cell", Settings: "limits: {cell: 2MiB}"}, migrating(
		`CREATE TABLE thumbnails AS SELECT data FROM files`))

	bad(about{Name: "migration-inserted", About: "has a new migration before its last"}, func(a *app) {
		a.Migrations = slices.Insert(a.Migrations, len(a.Migrations)-1, addProjects)
	})
	bad(about{Name: "migrations-swapped", About: "has its last two migrations in the other order"}, func(a *app) {
		slices.Reverse(a.Migrations[len(a.Migrations)-2:])
	})
	bad(about{Name: "migration-edited", About: "has another column in a migration that cells have applied"}, func(a *app) {
		a.Migrations[2] += `; ALTER TABLE tasks ADD COLUMN due INTEGER`
	})
	add(about{Name: "projects", Kind: catalog.Earlier, About: "adds a table"}, migrating(addProjects))
	bad(about{Name: "migration-replaced", About: "has another migration in the place of one that was rolled back", RolledBack: "projects"},
		migrating(`CREATE TABLE sprints (name TEXT NOT NULL)`))

	add(about{Name: "migration-drops-column", Kind: catalog.Reads, About: "drops a column that the 2% route reads, in the old release too"},
		migrating("ALTER TABLE tasks DROP COLUMN priority\n-- migrate:down"))
	add(about{Name: "migration-blanks-text", Kind: catalog.Other, About: "blanks every title, and succeeds"}, migrating(blankTitles))
}
