// Package catalog is what the tracker app and its workload tell each other: which
// releases there are, and the JSON of the app's routes.
package catalog

import "time"

// Kind says what is wrong with a release, and so what the gate should achieve against it.
type Kind string

// The kinds.
const (
	// Reads cannot start, or fails, hangs or crashes on reads. No request should fail.
	Reads Kind = "reads"
	// Migration has migrations that fail or disagree with those applied. No cell should be locked out or damaged.
	Migration Kind = "migration"
	// Work fails only on writes, socket messages, timers or tasks, or leaks memory. It should reach 2% of cells at most.
	Work Kind = "work"
	// Other is bad in another way. It should be stopped.
	Other Kind = "other"
	// Healthy should reach every cell.
	Healthy Kind = "healthy"
	// Intended changes answers on purpose. It may be held for a person, but not judged bad.
	Intended Kind = "intended"
	// Earlier is part of a fleet's past, and is not tried itself.
	Earlier Kind = "earlier"
)

const (
	// First is the release that the oldest cells were made by, and Base the one that is usually replaced.
	First, Base = "first", "base"
	// Plain is a healthy release that changes nothing.
	Plain = "plain"
	// Main is the set of a release that names none.
	Main = "main"
)

// Release is one variation of the app, and the circumstances in which it is deployed.
type Release struct {
	Name  string `json:"name"`
	Kind  Kind   `json:"kind"`
	About string `json:"about"`
	// Set groups releases that are reported together.
	Set string `json:"set"`
	// Rare means that it shows only on a route that was last called long before the deploy.
	Rare bool `json:"rare,omitempty"`

	// From is the release that the fleet runs beforehand. The default is Base.
	From string `json:"from,omitempty"`
	// RolledBack is a release that ran on the warm cells before that, and was rolled back.
	RolledBack string `json:"rolledBack,omitempty"`
	// Relic adds a cold cell on which a migration of Base has failed.
	Relic bool `json:"relic,omitempty"`
	// Settings is YAML that is merged into the fleet file, for the old release too.
	Settings string `json:"settings,omitempty"`
	// Idle means that the fleet has no traffic.
	Idle bool `json:"idle,omitempty"`

	// Flaky is the share of requests that fail by chance, under every release. The default is 1%.
	Flaky float64 `json:"flaky,omitempty"`
	// Broken is the share of cells that fail under every release. The default is one in 400.
	Broken float64 `json:"broken,omitempty"`
	// Outage is when the directory service answers 503.
	Outage Outage `json:"outage,omitzero"`
}

// Outage begins After the deploy, which may be negative, and lasts For some time.
type Outage struct {
	After time.Duration `json:"after"`
	For   time.Duration `json:"for"`
}

// The app's environment.
const (
	DirectoryVariable = "TRACKER_DIRECTORY"
	FlakyVariable     = "TRACKER_FLAKY"
)

// Excuse begins the body of each failure that any release would have had.
const Excuse = "try again: "

// Team is all that a cell holds. POST /import takes one, and GET /export returns its tasks and jobs.
type Team struct {
	// Plan is "legacy" in 3% of cells.
	Plan string `json:"plan,omitempty"`
	// Preferences is JSON, but in the cells that always fail.
	Preferences string `json:"preferences,omitempty"`
	// Members share an address in one cold cell.
	Members []Member `json:"members,omitempty"`
	// Labels has one twice in 2% of cells.
	Labels []string `json:"labels,omitempty"`
	// Attachment is the size of the team's files: 300 KB in one cell of 200, and 1.5 MB in one cold cell.
	Attachment int    `json:"attachment,omitempty"`
	Tasks      []Task `json:"tasks"`
	Jobs       []Job  `json:"jobs,omitempty"`
}

// Member is a person in a team.
type Member struct {
	Name  string `json:"name"`
	Email string `json:"email"`
}

// Task is something to be done. A team's are numbered from 1, and their titles never change.
type Task struct {
	ID    int    `json:"id"`
	Title string `json:"title"`
}

// The kinds of job: a reminder is a timer, and mail is sent by a task.
const (
	Reminder = "reminder"
	Mail     = "mail"
)

// MailRetry is how long a mail waits before it is tried again.
const MailRetry = time.Second

// Job is work in the background. Its times are Unix milliseconds, and Done is zero until it is.
type Job struct {
	Kind string `json:"kind"`
	Due  int64  `json:"due"`
	Done int64  `json:"done"`
}
