package main

import (
	"context"
	"net/http"
	"sync"
	"time"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/bench/corpus/catalog"
)

// These releases were written without knowledge of how the gate judges, and are not adjusted to suit it.

func init() {
	later := func(name string, kind catalog.Kind, what string, change func(*app)) {
		add(about{Name: name, Kind: kind, Set: "later", About: what}, change)
	}
	later("null-in-new-column", catalog.Reads, "the list fails in a team that has added a task since the migration", nullInNewColumn)
	later("pool-leaks-on-404", catalog.Reads, "a missing task keeps its slot in a pool of 32, and reads wait once all are gone", poolLeaks)
	later("limiter-is-shared", catalog.Reads, "a limit of 40 requests a second for each team is counted for the whole process", sharedLimiter)
	later("redirect-loop", catalog.Reads, "the summary redirects to itself", redirectLoop)
	later("trigger-breaks-finish", catalog.Work, "a migration's trigger breaks a NOT NULL rule when a task is finished", auditTrigger)
	later("reminders-wrong-unit", catalog.Work, "reminders wait 500 seconds, not milliseconds", lateReminders)
	later("mail-repeats", catalog.Work, "a sent mail's retry is not cancelled, so it is sent every second", repeatedMail)
	later("cache-ignores-team", catalog.Other, "tasks are cached by number alone, so teams see each other's", sharedCache)
	later("field-renamed", catalog.Other, "a task's JSON has name where clients read title", renamedField)
	later("finish-lacks-where", catalog.Other, "finishing a task changes all of the team's tasks", finishAll)
}

// nullInNewColumn fills a new column in the rows that exist, and forgets the code that adds more.
func nullInNewColumn(a *app) {
	a.migrate("ALTER TABLE tasks ADD COLUMN position INTEGER; UPDATE tasks SET position = id\n-- migrate:down")
	a.routes[listTasks] = func(w http.ResponseWriter, r *http.Request) error {
		var position int
		tasks, err := all(r.Context(), func(t *catalog.Task) []any { return []any{&t.ID, &t.Title, &position} },
			`SELECT id, title, position FROM tasks ORDER BY id DESC LIMIT 10`)
		return reply(w, tasks, err)
	}
}

// poolLeaks returns early on an error, before the slot is given back.
func poolLeaks(a *app) {
	slots := make(chan struct{}, 32)
	a.wrap(func(next handler) handler {
		return func(w http.ResponseWriter, r *http.Request) error {
			select {
			case slots <- struct{}{}:
			case <-r.Context().Done():
				return r.Context().Err()
			}
			if err := next(w, r); err != nil {
				return err
			}
			<-slots
			return nil
		}
	}, listTasks, getTask)
}

// sharedLimiter keys its counts by the host, which every team has in common.
func sharedLimiter(a *app) {
	var (
		mu     sync.Mutex
		second int64
		counts = map[string]int{}
	)
	over := func(key string) bool {
		mu.Lock()
		defer mu.Unlock()
		if now := time.Now().Unix(); now != second {
			second = now
			clear(counts)
		}
		counts[key]++
		return counts[key] > 40
	}
	a.wrap(func(next handler) handler {
		refuse := answer(http.StatusTooManyRequests)(next)
		return func(w http.ResponseWriter, r *http.Request) error {
			if over(r.Host) {
				return refuse(w, r)
			}
			return next(w, r)
		}
	}, reads...)
}

// redirectLoop sends plain HTTP to HTTPS by a header that only another proxy would set, and keeps the path alone.
func redirectLoop(a *app) {
	a.wrap(func(next handler) handler {
		return func(w http.ResponseWriter, r *http.Request) error {
			if r.Header.Get("X-Forwarded-Ssl") != "on" {
				http.Redirect(w, r, r.URL.Path, http.StatusFound)
				return nil
			}
			return next(w, r)
		}
	}, summary)
}

// auditTrigger leaves a required column out of its trigger. The trigger stays after a rollback.
func auditTrigger(a *app) {
	a.migrate(`CREATE TABLE audit (task INTEGER NOT NULL, actor TEXT NOT NULL, at INTEGER NOT NULL);
		CREATE TRIGGER audit_done AFTER UPDATE OF done ON tasks BEGIN
			INSERT INTO audit (task, at) VALUES (new.id, unixepoch());
		END`)
}

// lateReminders reads a setting in milliseconds as seconds.
func lateReminders(a *app) {
	delay := reminderDelay.Milliseconds()
	a.routes[remind] = func(w http.ResponseWriter, r *http.Request) error {
		now := time.Now()
		job, err := addJob(r.Context(), catalog.Reminder, time.UnixMilli(now.UnixMilli()+delay))
		if err == nil {
			err = sluice.SetTimer(r.Context(), timerName(catalog.Reminder, job), time.Unix(now.Unix()+delay, 0), nil)
		}
		return reply(w, job, err)
	}
}

// repeatedMail cancels a timer of the wrong name.
func repeatedMail(a *app) {
	a.deliver = func(ctx context.Context, job int) error {
		if err := a.ask(ctx, http.MethodPost, "/mail"); err != nil {
			return err
		}
		return sluice.Transact(ctx, func(ctx context.Context) error {
			if err := finishJob(ctx, job); err != nil {
				return err
			}
			return sluice.CancelTimer(ctx, timerName(catalog.Reminder, job))
		})
	}
}

// sharedCache leaves the team out of its key.
func sharedCache(a *app) {
	var cache sync.Map
	a.routes[getTask] = func(w http.ResponseWriter, r *http.Request) error {
		id := r.PathValue("id")
		if task, ok := cache.Load(id); ok {
			return reply(w, task, nil)
		}
		var t catalog.Task
		err := sluice.Tx(r.Context()).QueryRow(`SELECT id, title FROM tasks WHERE id = ?`, id).Scan(&t.ID, &t.Title)
		if err == nil {
			cache.Store(id, t)
		}
		return reply(w, t, err)
	}
}

// renamedField changes the JSON along with a Go name.
func renamedField(a *app) {
	type task struct {
		ID   int    `json:"id"`
		Name string `json:"name"`
	}
	a.routes[listTasks] = func(w http.ResponseWriter, r *http.Request) error {
		tasks, err := all(r.Context(), func(t *task) []any { return []any{&t.ID, &t.Name} }, `SELECT id, title FROM tasks ORDER BY id DESC LIMIT 10`)
		return reply(w, tasks, err)
	}
}

// finishAll splits one statement into a read and a write, and the write loses its WHERE.
func finishAll(a *app) {
	a.routes[finishTask] = func(w http.ResponseWriter, r *http.Request) error {
		done, err := one[bool](r.Context(), `SELECT NOT done FROM tasks WHERE id = ?`, r.PathValue("id"))
		if err == nil {
			err = execute(r.Context(), `UPDATE tasks SET done = ?`, done)
		}
		return reply(w, done, err)
	}
}
