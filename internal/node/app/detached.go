package app

import "errors"

// ErrMoved is sluice.ErrMoved.
var ErrMoved = errors.New("the cell has moved, so this transaction was not run: save what must outlast a deploy in a run")
