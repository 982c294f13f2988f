package guest

import (
	"context"
	"net/http"

	"sluice.dev/sluice/internal/node/app"
)

// A cell's detached requests share a guest, so that a protocol's session can live in its memory. That guest is their
// residence until the cell's life on the node ends, or the guest is retired.

// residenceOf returns the guest that must serve a detached request, or nil if any may. It needs Runtime.mu.
func (l *lane) residenceOf(e *event) *guest {
	if e.Kind != app.OnServe {
		return nil
	}
	if g := l.residences[e.Life]; g != nil && !g.ended && !g.retired {
		return g
	}
	return nil
}

// reside makes a guest the residence of a detached request's cell. It needs Runtime.mu.
func (l *lane) reside(g *guest, e *event) {
	life := e.Life
	if e.Kind != app.OnServe || l.residences[life] == g {
		return
	}
	if l.residences == nil {
		l.residences = map[context.Context]*guest{}
	}
	if l.residences[life] == nil {
		r := g.runtime
		context.AfterFunc(life, func() {
			r.change(func() {
				l.residences[life].residents--
				delete(l.residences, life)
			})
		})
	}
	l.residences[life] = g
	g.residents++
}

// writePart sends part of a detached request's answer, and waits while its client does not read.
func (e *event) writePart(ctx context.Context, part app.Effect) (app.Reply, error) {
	_, err := e.Answer.Write(part.Data)
	if err == nil {
		err = http.NewResponseController(e.Answer).Flush()
	}
	if err != nil && ctx.Err() != nil {
		err = errEnded
	}
	return app.Reply{}, err
}
