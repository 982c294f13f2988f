package handshake

import (
	"net"
	"slices"
	"testing"
	"testing/synctest"
)

// talker always has more to read.
type talker struct{ net.Conn }

func (talker) Read(p []byte) (int, error) { return len(p), nil }

func TestAHandshakeThatHasBegunGoesAheadOfTheCrowd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd = 20
		turns, computing := NewTurns(1), make(chan *conn)
		read := func(c *conn) {
			_, _ = c.Read(make([]byte, 1))
			computing <- c
			c.endTurn()
		}
		begun := &conn{Conn: talker{}, turns: turns}
		go read(begun)
		<-computing
		for range crowd {
			go read(&conn{Conn: talker{}, turns: turns})
		}
		synctest.Wait()
		go read(begun)
		synctest.Wait()
		var order []*conn
		for range crowd + 1 {
			order = append(order, <-computing)
		}
		// One of the crowd had the turn, and one was at the door.
		if place := slices.Index(order, begun); place > 2 {
			t.Errorf("it waited behind %d new handshakes", place)
		}
	})
}
