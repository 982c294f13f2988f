package link

import "time"

// WindowAge returns how long ago the request's RetryWindow opened, at the most. It is zero for a request that has none.
func (r *Request) WindowAge() time.Duration {
	switch {
	case r.Window != nil:
		return RetryWindow - r.Window.Left()
	case r.Expires != 0:
		return RetryWindow - (time.Duration(r.Expires) - uptime.Now())
	}
	return 0
}

// TimeLeft returns how much longer an attempt may begin. Retried is as in Request. It needs a Window.
func (r *Request) TimeLeft(retried bool) time.Duration {
	if retried {
		return r.Window.Left() + r.extension()
	}
	return r.Window.Left()
}

func (r *Request) extension() time.Duration {
	if r.Extended {
		return Extension
	}
	return 0
}
