//go:build !linux

package sparse

import "errors"

func (*osFile) Punch(Span) error { return errors.ErrUnsupported }
