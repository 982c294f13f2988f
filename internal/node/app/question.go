package app

import (
	"context"
	"errors"
)

// Package sluice documents these, at Ask.
var (
	ErrNoCell  = errors.New("the cell does not exist")
	ErrNoOnAsk = errors.New("the cell's release has no OnAsk: deploy OnAsk one release before the code that asks")
)

type racedKey struct{}

// Raced marks the context of a question for which the app may stop waiting, at a time that its runtime cannot tell.
func Raced(ctx context.Context) context.Context { return context.WithValue(ctx, racedKey{}, true) }

// IsRaced reports whether ctx is from Raced.
func IsRaced(ctx context.Context) bool { return ctx.Value(racedKey{}) != nil }
