package link

import "net/http"

// Postpone returns a refusal that asks for another attempt: the node is not overloaded, but Sluice's own work has kept the cell for long.
func Postpone(reason string) *Response {
	return &Response{Outcome: Refused, Status: http.StatusTooEarly, Reason: reason}
}

// IsPostponed reports whether Postpone made the response.
func (r *Response) IsPostponed() bool { return r.Outcome == Refused && r.Status == http.StatusTooEarly }
