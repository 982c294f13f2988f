package observe

import "time"

const (
	// deathTold outlasts the silence after which a node gives a task up by itself. So nothing but time is lost if a death goes untold.
	deathTold  = 30 * time.Second
	mostDeaths = 64
)

// death is the end of a node that had no time to finish its tasks.
type death struct {
	node string
	at   time.Duration
}

func (o *Fleet) noteDeath(n *Node) {
	o.deaths = append(o.deaths[max(len(o.deaths)+1-mostDeaths, 0):], death{n.Name, o.Now})
}

// deathsFor returns the nodes on which the steps of n's runs will never end.
func (o *Fleet) deathsFor(n *Node) (names []string) {
	if !n.Said().Schema.Runs {
		return nil
	}
	for _, d := range o.deaths {
		if o.Since(d.at) < deathTold && d.node != n.Name {
			names = append(names, d.node)
		}
	}
	return names
}
