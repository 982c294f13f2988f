package fleet

import (
	"maps"
	"slices"

	"sluice.dev/sluice/internal/protocol/evidence"
)

// Mask hides each secret in a fleet's history.
func (v Vault) Mask(f Fleet) *evidence.Masker {
	var all []string
	for _, release := range f.Releases {
		shared := release.Config.Shared
		// No node is started with secrets that do not open.
		secrets, _ := v.Environ(f.ID, Config{Secrets: release.Config.Secrets, Shared: Shared{Owner: shared.Owner, Secrets: shared.Secrets}})
		all = slices.AppendSeq(all, maps.Values(secrets))
	}
	return evidence.Mask(all)
}

// SecretNames lists the variables of Environ whose values are secrets.
func (c Config) SecretNames() []string {
	names := slices.Collect(maps.Keys(c.Secrets))
	for name := range c.Shared.Secrets {
		if _, replaced := c.Env[name]; !replaced {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
