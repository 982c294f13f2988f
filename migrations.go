package sluice

import (
	"fmt"
	"io/fs"
	"strings"

	"sluice.dev/sluice/internal/protocol/migration"
)

// ReadMigrations returns [App.Migrations] from the SQL files in a folder, such as an [embed.FS]. Embed it with `//go:embed all:FOLDER`.
//
// It reads the folders of goose, golang-migrate, dbmate, Flyway, Atlas, Drizzle, Prisma, Diesel and their like. Files are in the order of Drizzle's
// journal or Atlas's sums, or else of the numbers that begin their names, so 2_tags.sql is before 10_users.sql. Files that undo a migration,
// such as 2_tags.down.sql and U2__tags.sql, are left out. It fails, and names the file, if the folder's own tool might
// skip one that it would take, take one that it would skip, or go by another order.
func ReadMigrations(folder fs.FS) ([]string, error) {
	files, err := readFolder(folder)
	var paths []string
	if err == nil {
		paths, err = files.Order()
	}
	if err != nil {
		return nil, fmt.Errorf("reading migrations: %w", err)
	}
	var scripts []string
	for _, path := range paths {
		text, err := migration.Text(files[path])
		if err == nil {
			_, err = migration.Up(text) // Main checks this too, but has no file to name.
		}
		if err != nil {
			return nil, fmt.Errorf("reading migrations: %s: %w", path, err)
		}
		scripts = append(scripts, text)
	}
	return scripts, nil
}

// readFolder leaves out hidden files and folders.
func readFolder(folder fs.FS) (migration.Folder, error) {
	files := migration.Folder{}
	return files, fs.WalkDir(folder, ".", func(path string, entry fs.DirEntry, err error) error {
		var text []byte
		switch {
		case err != nil, path == ".":
			return err
		case strings.HasPrefix(entry.Name(), ".") && entry.IsDir():
			return fs.SkipDir
		case strings.HasPrefix(entry.Name(), "."), entry.IsDir():
			return nil
		case migration.IsRead(path):
			text, err = fs.ReadFile(folder, path)
		case entry.Type() == fs.ModeSymlink:
			if target, err := fs.Stat(folder, path); err != nil || target.IsDir() {
				return fmt.Errorf("%s is a link to a folder, or to nothing, and only some tools follow one: put the folder itself there", path)
			}
		}
		files[path] = string(text)
		return err
	})
}
