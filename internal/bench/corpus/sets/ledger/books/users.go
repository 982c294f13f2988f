package main

import (
	"database/sql"
	"errors"
	"net/http"
	"strings"

	"sluice.dev/sluice/internal/bench/corpus/sets/web"
)

type credentials struct{ Email, Password string }

const shortestPassword = 8

// hash takes few rounds, since the passwords are mock ones and each visit signs in.
func (b *books) hash(userID, password string) string { return b.stretch(password, userID, 1000) }

// addUser adds a user, unless their address is taken or the business would have two owners.
func (b *books) addUser(r *http.Request, role string) (string, error) {
	var in credentials
	if err := web.Decode(r, &in); err != nil {
		return "", err
	}
	if !strings.Contains(in.Email, "@") || len(in.Password) < shortestPassword {
		return "", web.Refuse(422, "give an address and a longer password")
	}
	id := web.NewID("usr")
	err := web.Change(r.Context(), `INSERT INTO users (id, email, role, password, created_at) SELECT ?1, ?2, ?3, ?4, ?5
		WHERE NOT EXISTS (SELECT 1 FROM users WHERE email = ?2 OR ?3 = 'owner')`, id, in.Email, role, b.hash(id, in.Password), web.Now())
	return id, choose(errors.Is(err, sql.ErrNoRows), web.Refuse(409, "already taken"), err)
}

func (b *books) signUp(r *http.Request) (any, error) {
	id, err := b.addUser(r, "owner")
	if err != nil {
		return nil, err
	}
	return b.openSession(r.Context(), id)
}

func (b *books) addClerk(r *http.Request) (any, error) {
	id, err := b.addUser(r, "clerk")
	return web.Row{"id": id}, err
}

func (b *books) removeClerk(r *http.Request) (any, error) {
	id := r.PathValue(choose(b.is("remove-user-404"), "user", "id"))
	return nil, web.Change(r.Context(), `DELETE FROM users WHERE id = ? AND role = 'clerk'`, id)
}

func (b *books) me(r *http.Request) (any, error) {
	columns := choose(b.is("hash-shown"), "*", "id, email, role, created_at")
	return web.One(r.Context(), `SELECT `+columns+` FROM users WHERE id = ?`, userOf(r).id)
}

func (b *books) changePassword(r *http.Request) (any, error) {
	var in struct{ Old, New string }
	if err := web.Decode(r, &in); err != nil {
		return nil, err
	}
	if len(in.New) < shortestPassword {
		return nil, web.Refuse(422, "give a longer password")
	}
	id := userOf(r).id
	stored := choose(b.is("password-unhashed"), in.New, b.hash(id, in.New))
	err := web.Change(r.Context(), `UPDATE users SET password = ? WHERE id = ? AND password = ?`, stored, id, b.hash(id, in.Old))
	return nil, choose(errors.Is(err, sql.ErrNoRows), web.Refuse(403, "wrong password"), err)
}
