package celldb

import (
	"context"
	"errors"
	"time"
)

// Rewound describes a file that is ready to be a cell's content again.
type Rewound struct {
	Size int64
	// Wake is when its first timer is due.
	Wake int64
}

// NewSpool returns one in memory, which takes over data.
func NewSpool(data []byte) Spool { return new(memory(data)) }

// Rewind ends the sockets in a file that a cell once had: their clients have seen what came later. Those that
// are owed App.OnClose stay until they have had it. It calls answer for each that EachAnswer finds.
func (p *Pool) Rewind(ctx context.Context, file Spool, size int64, age time.Duration, answer func(id, answer []byte)) (Rewound, error) {
	s, err := p.Open(ctx, file, size)
	if err != nil {
		return Rewound{}, err
	}
	defer s.Close()
	timer, err := s.NextTimer()
	if err := errors.Join(err, s.EachAnswer(age, func(a Answer) { answer(a.ID, a.Record) }), s.read(sockets, (*conn).endSockets)); err != nil {
		return Rewound{}, err
	}
	changes, err := s.Finish()
	if err != nil || changes == nil {
		return Rewound{size, timer.Due}, err
	}
	return Rewound{changes.Size, timer.Due}, Apply(file, *changes)
}

func (c *conn) endSockets() error {
	return errors.Join(
		c.run(`DELETE FROM _sluice_sockets WHERE NOT drain & ?`, nil, owesClose),
		c.run(`UPDATE _sluice_sockets SET phase = ?, drain = ?`, nil, int64(Ended), owesClose),
		c.dropUnreadOutbox())
}
