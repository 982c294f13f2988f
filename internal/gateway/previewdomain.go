package gateway

import (
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"sluice.dev/sluice/internal/protocol/address"
	"sluice.dev/sluice/internal/protocol/routes"
)

// previewGuard closes the previews while a fleet would share cookies with them. The leader gives no fleet such a name,
// but one may have had it before the cluster file named the previews' domain.
type previewGuard struct {
	domains address.Domains
	table   *routes.Table
	// A look reads every fleet's names, so its answer is kept.
	look    rate.Sometimes
	refusal atomic.Pointer[error]
}

func newPreviewGuard(domains address.Domains, table *routes.Table) *previewGuard {
	return &previewGuard{domains: domains, table: table, look: rate.Sometimes{Interval: time.Second}}
}

func (p *previewGuard) check() error {
	p.look.Do(func() {
		var refusal error
		for _, host := range p.table.HostNames(p.domains) {
			if p.domains.CheckApart(host) != nil {
				refusal = fmt.Errorf("no preview is served, since a fleet would share cookies with those under %s: `sluice preview create` says which", p.domains.Previews)
			}
		}
		p.refusal.Store(&refusal)
	})
	return *p.refusal.Load()
}
