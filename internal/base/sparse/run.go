package sparse

// mostAhead bounds how far a run is read ahead.
const mostAhead = 4 << 20

// A run is some reads that go through a file in order, as those of a scan do. The kernel's cache may have served others between them.
type run struct {
	began int64
	last  Span
}

// after returns the run that a read continues or begins.
func (r run) after(read Span) run {
	if r.last.From < read.From && read.From <= r.ahead().To+PageSize {
		return run{r.began, read}
	}
	return run{read.From, read}
}

// ahead is what is likely to be read next: as much as came before the last read, and so nothing after a lone one.
func (r run) ahead() Span {
	return Span{r.last.To, r.last.To + min(r.last.From-r.began, mostAhead)}
}
