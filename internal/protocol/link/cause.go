package link

import "sluice.dev/sluice/internal/protocol/tracing"

// Cause returns what a client's request is known by in logs and traces.
func (r *Request) Cause() tracing.Cause { return tracing.CauseOf(r.ID, r.Header) }
