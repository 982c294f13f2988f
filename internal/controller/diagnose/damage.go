package diagnose

import "fmt"

// NewDamage returns a holder with damage that nobody knew of when the newest release was made or last resumed, or nil.
// Older damage holds only its own range. So does any in a rollback that skips the stops.
func (d *Fleet) NewDamage() *Node {
	if d.Newest.SkipsStops() || d.Reached() {
		return nil
	}
	return d.Holders.Find(func(n *Node) bool {
		s := n.Said().Storage
		return s.Damage != "" && !n.Gone() && s.DamageMet.After(d.Newest.Created) && s.DamageMet.After(d.Record.DamageKnown)
	})
}

// damagedPast names damage that harms no cell as it is now. It does not count against health.
func (d *Fleet) damagedPast() []string {
	if n := d.Holders.Find(func(n *Node) bool { return n.Said().Storage.DamagedPast != "" }); n != nil {
		return []string{fmt.Sprintf("some history is damaged, in %s; put that back, or see `sluice fleet repair`", n.Said().Storage.DamagedPast)}
	}
	return nil
}
