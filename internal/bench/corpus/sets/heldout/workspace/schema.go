package main

func (ws *workspace) migrations() []string {
	all := []string{`
CREATE TABLE members (id TEXT PRIMARY KEY, name TEXT NOT NULL, push INTEGER NOT NULL DEFAULT 1, joined_at INTEGER NOT NULL);
CREATE TABLE channels (name TEXT PRIMARY KEY, topic TEXT NOT NULL DEFAULT '', private INTEGER NOT NULL DEFAULT 0, created_at INTEGER NOT NULL);
CREATE TABLE invitations (channel TEXT NOT NULL REFERENCES channels ON DELETE CASCADE, member TEXT NOT NULL, PRIMARY KEY (channel, member));
CREATE TABLE reads (channel TEXT NOT NULL REFERENCES channels ON DELETE CASCADE, member TEXT NOT NULL, seq INTEGER NOT NULL,
	PRIMARY KEY (channel, member));
CREATE TABLE messages (seq INTEGER PRIMARY KEY AUTOINCREMENT, id TEXT NOT NULL UNIQUE, channel TEXT NOT NULL REFERENCES channels,
	author TEXT NOT NULL, text TEXT NOT NULL, sent_at INTEGER NOT NULL, edited_at INTEGER, deleted_at INTEGER);
CREATE INDEX messages_by_channel ON messages (channel, seq);
CREATE TABLE reactions (message TEXT NOT NULL REFERENCES messages (id), emoji TEXT NOT NULL, member TEXT NOT NULL,
	PRIMARY KEY (message, emoji, member))`, `
CREATE VIRTUAL TABLE search USING fts5 (text);
CREATE TRIGGER index_message AFTER INSERT ON messages BEGIN INSERT INTO search (rowid, text) VALUES (new.seq, new.text); END;
CREATE TRIGGER reindex_message AFTER UPDATE OF text ON messages BEGIN UPDATE search SET text = new.text WHERE rowid = new.seq; END;
CREATE TRIGGER unindex_message AFTER DELETE ON messages BEGIN DELETE FROM search WHERE rowid = old.seq; END`, `
CREATE TABLE events (id TEXT PRIMARY KEY, title TEXT NOT NULL, organiser TEXT NOT NULL, starts_at INTEGER NOT NULL, ends_at INTEGER NOT NULL);
CREATE TABLE notifications (id TEXT PRIMARY KEY, member TEXT NOT NULL, text TEXT NOT NULL, push TEXT NOT NULL, created_at INTEGER NOT NULL);
CREATE INDEX notifications_by_member ON notifications (member)`, `
ALTER TABLE channels ADD COLUMN partner TEXT;
CREATE TABLE digests (made_at INTEGER NOT NULL, messages INTEGER NOT NULL, authors INTEGER NOT NULL)`}
	if added, ok := addedMigration[ws.release]; ok {
		all = append(all, added)
	}
	return all
}

var addedMigration = map[string]string{
	"columns-swapped": `
CREATE TABLE new_events (id TEXT PRIMARY KEY, organiser TEXT NOT NULL, title TEXT NOT NULL, starts_at INTEGER NOT NULL,
	ends_at INTEGER NOT NULL CHECK (ends_at > starts_at));
INSERT INTO new_events SELECT * FROM events;
DROP TABLE events;
ALTER TABLE new_events RENAME TO events
-- migrate:down`,
	"events-index":    `CREATE INDEX events_by_end ON events (ends_at)`,
	"last-seen":       `ALTER TABLE members ADD COLUMN seen_at INTEGER`,
	"backfill-length": "ALTER TABLE messages ADD COLUMN characters INTEGER; UPDATE messages SET characters = length(text)\n-- migrate:down",
	"bookmarks":       `CREATE TABLE bookmarks (member TEXT NOT NULL, message TEXT NOT NULL, PRIMARY KEY (member, message))`,
	"channel-colour":  `ALTER TABLE channels ADD COLUMN colour TEXT NOT NULL DEFAULT 'grey'`,
}
