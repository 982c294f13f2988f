package main

import (
	"context"
	"crypto/pbkdf2"
	"crypto/sha256"
	"crypto/subtle"
	"database/sql"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"sluice.dev/sluice/internal/bench/corpus/sets/web"
)

// A user is whoever has signed in. Their session has the key.
type user struct{ id, role, key string }

type userKey struct{}

func userOf(r *http.Request) user { return r.Context().Value(userKey{}).(user) }

var errSignIn = web.Refuse(401, "sign in first")

func bearer(r *http.Request) string {
	return strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
}

func stretch(secret, salt string, rounds int) string {
	key, _ := pbkdf2.Key(sha256.New, secret, []byte(salt), rounds, 32)
	return fmt.Sprintf("%x", key)
}

func same(a, b string) bool { return subtle.ConstantTimeCompare([]byte(a), []byte(b)) == 1 }

func digest(token string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(token))) }

func (b *books) sessionKey(token string) string {
	if b.is("stretched-tokens") {
		return b.stretch(token, "session", 100_000)
	}
	return digest(token)
}

func (b *books) signedIn(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var u user
		err := web.Scan(r.Context(), `SELECT id, role, key FROM sessions JOIN users ON id = user_id WHERE key IN (?, ?) AND expires_at > ?`,
			b.sessionKey(bearer(r)), digest(bearer(r)), web.Now())(&u.id, &u.role, &u.key)
		if err != nil {
			web.Fail(w, choose(errors.Is(err, sql.ErrNoRows), errSignIn, err))
			return
		}
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), userKey{}, u)))
	}
}

// ownerOnly also records the owner's attempts at changes.
func ownerOnly(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var err error
		if userOf(r).role != "owner" {
			err = web.Refuse(403, "only the owner may do that")
		} else if r.Method != http.MethodGet {
			err = web.Exec(r.Context(), `INSERT INTO audit (user_id, action, created_at) VALUES (?, ?, ?)`, userOf(r).id, r.Method+" "+r.URL.Path, web.Now())
		}
		if err != nil {
			web.Fail(w, err)
			return
		}
		next.ServeHTTP(w, r)
	}
}

func auditLog(r *http.Request) (any, error) {
	return page(r, `SELECT user_id, action, created_at FROM audit ORDER BY rowid DESC`)
}

func (b *books) signIn(r *http.Request) (any, error) {
	var in credentials
	if err := web.Decode(r, &in); err != nil {
		return nil, err
	}
	if b.is("email-lowered") {
		in.Email = strings.ToLower(in.Email)
	}
	var id, hash string
	err := web.Scan(r.Context(), `SELECT id, password FROM users WHERE email = ?`, in.Email)(&id, &hash)
	if err != nil && !errors.Is(err, sql.ErrNoRows) {
		return nil, err
	}
	if !same(hash, b.hash(id, in.Password)) {
		return nil, web.Refuse(401, "wrong address or password")
	}
	if b.is("last-sign-in") {
		if err := web.Exec(r.Context(), `UPDATE users SET signed_in_at = ? WHERE id = ?`, web.Now(), id); err != nil {
			return nil, err
		}
	}
	return b.openSession(r.Context(), id)
}

func (b *books) openSession(ctx context.Context, userID string) (any, error) {
	token, life := web.NewID("tok"), choose(b.is("longer-sessions"), 7*24*time.Hour, 24*time.Hour)
	expiry := time.Now().Add(life).UTC()
	return web.Row{"token": token, "expires_at": expiry, "expires_in": life.Seconds(), "today": b.today()}, errors.Join(
		web.Exec(ctx, `DELETE FROM sessions WHERE expires_at < ?`, web.Now()),
		web.Exec(ctx, `INSERT INTO sessions (key, user_id, expires_at) VALUES (?, ?, ?)`, b.sessionKey(token), userID, expiry.UnixMilli()))
}

func (b *books) signOut(r *http.Request) (any, error) {
	return nil, web.Exec(r.Context(), `DELETE FROM sessions WHERE key = ?`, choose(b.is("session-outlives"), bearer(r), userOf(r).key))
}
