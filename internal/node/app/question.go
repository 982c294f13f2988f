package app

import "errors"

// Package sluice documents these, at Ask.
var (
	ErrNoCell  = errors.New("the cell does not exist")
	ErrNoOnAsk = errors.New("the cell's release has no OnAsk: deploy OnAsk one release before the code that asks")
)
