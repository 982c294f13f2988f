package main

import (
	"context"
	"errors"
	"net/http"
	"strconv"

	"sluice.dev/sluice"
)

// admit lets only a team's members use its pages. A team checks its own requests, in their transactions.
func admit(w http.ResponseWriter, r *http.Request) (user string, ok bool) {
	user = r.Header.Get("User")
	team, isPage := teamOf(sluice.Cell(r.Context()))
	if !isPage || team == "" {
		return user, user != "" && !isPage
	}
	isMember, err := sluice.Ask(r.Context(), team, []byte(user))
	if err != nil && !errors.Is(err, sluice.ErrNoCell) {
		fail(w, err)
	}
	return user, string(isMember) == "true"
}

// answer says whether a user is a member.
func answer(ctx context.Context, _ string, user []byte) ([]byte, error) {
	var isMember bool
	err := sluice.Tx(ctx).QueryRow(`SELECT count(*) FROM members WHERE user = ?`, string(user)).Scan(&isMember)
	return strconv.AppendBool(nil, isMember), err
}

func addMember(w http.ResponseWriter, r *http.Request) error {
	return changeMembers(w, r, `INSERT OR REPLACE INTO members SELECT ?1 WHERE ?2 IN members OR ?2 = ?1 AND NOT EXISTS (SELECT * FROM members)`)
}

// removeMember lets nobody remove themselves, since anybody could found a team anew that had lost its last member.
func removeMember(w http.ResponseWriter, r *http.Request) error {
	return changeMembers(w, r, `DELETE FROM members WHERE user = ?1 AND ?2 IN members AND ?2 != ?1`)
}

// changeMembers gives a statement the user in the path and the caller. It answers 403 if that changes nothing.
func changeMembers(w http.ResponseWriter, r *http.Request, statement string) error {
	result, err := sluice.Tx(r.Context()).Exec(statement, r.PathValue("user"), sluice.Caller(r.Context()))
	if err != nil {
		return err
	}
	changed, err := result.RowsAffected()
	if changed == 0 && err == nil {
		w.WriteHeader(http.StatusForbidden)
	}
	return err
}
