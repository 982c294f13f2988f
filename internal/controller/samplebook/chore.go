package samplebook

import (
	"maps"
	"slices"
	"time"

	"sluice.dev/sluice/internal/protocol/samples"
)

// An upload that was given up is looked for after firstLook, and then after four times as long each time, up to slowestLook.
const firstLook, slowestLook = 10 * time.Second, time.Hour

// Ticket is the number of a chore.
type Ticket uint64

// chores is what the store is owed.
type chores struct {
	save, sweep bool
	// The next sweep that nothing else asks for is at lookAt, which is lookAfter after the one before.
	lookAt    time.Time
	lookAfter time.Duration
	// begun counts the chores, and swept is the last that has swept and succeeded.
	begun, swept Ticket
}

func (c *chores) expectStrays(now time.Time) {
	if soon := now.Add(firstLook); c.lookAt.IsZero() || soon.Before(c.lookAt) {
		c.lookAt = soon
	}
	c.lookAfter = firstLook
}

// Chore is one round of I/O. Only one is under way at a time.
type Chore struct {
	// Index is to be saved, if Save says so. Then, if Sweep says so, the objects are listed for Book.Strays, and those are deleted.
	Index       []samples.Stored
	Save, Sweep bool

	ticket Ticket
	// landed has the uploads that are in Index.
	landed []offerID
}

// HasChore reports whether NextChore would return one.
func (b *Book) HasChore() bool {
	return b.read && (b.chores.save || b.chores.sweep || !b.now.At.Before(b.chores.lookAt))
}

// NextChore returns one, which must be passed to EndChore.
func (b *Book) NextChore() Chore {
	c := &b.chores
	if !b.now.At.Before(c.lookAt) {
		c.lookAfter = min(4*c.lookAfter, slowestLook)
		c.sweep, c.lookAt = true, b.now.At.Add(c.lookAfter)
	}
	c.begun++
	chore := Chore{Index: b.all, Save: c.save, Sweep: c.sweep, ticket: c.begun}
	for id, u := range b.uploads {
		if u.listed {
			chore.landed = append(chore.landed, id)
		}
	}
	c.save, c.sweep = false, false
	return chore
}

// Strays takes the objects that a chore has listed, and returns those that are to be deleted. A sample whose object has gone leaves the index.
func (b *Book) Strays(chore Chore, objects []string) []string {
	missing, wanted := map[string]bool{}, map[string]bool{}
	for _, s := range chore.Index {
		missing[s.Object], wanted[s.Object] = true, true
	}
	for _, object := range objects {
		delete(missing, object)
	}
	b.remove(func(s samples.Stored) bool { return missing[s.Object] })
	for u := range maps.Values(b.uploads) {
		wanted[u.Object] = wanted[u.Object] || !u.listed
	}
	for _, s := range b.all {
		wanted[s.Object] = true
	}
	return slices.DeleteFunc(objects, func(object string) bool { return wanted[object] })
}

// EndChore notes how a chore went. One that has failed is still owed.
func (b *Book) EndChore(chore Chore, succeeded bool) {
	if !succeeded {
		b.chores.save, b.chores.sweep = b.chores.save || chore.Save, b.chores.sweep || chore.Sweep
		return
	}
	for _, id := range chore.landed {
		delete(b.uploads, id)
	}
	if chore.Sweep {
		b.chores.swept = chore.ticket
	}
}

// Swept reports whether the store has been swept since a ticket was given.
func (b *Book) Swept(since Ticket) bool { return b.chores.swept >= since }
