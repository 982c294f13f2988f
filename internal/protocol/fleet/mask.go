package fleet

import (
	"maps"
	"slices"

	"sluice.dev/sluice/internal/protocol/evidence"
)

// Mask hides each secret in a fleet's history, and those of releases that run without being in it, as a dry run's does.
func (v Vault) Mask(f Fleet, unrecorded ...Release) *evidence.Masker {
	return evidence.Mask(v.SecretValues(f, unrecorded...))
}

// SecretValues returns what Mask hides.
func (v Vault) SecretValues(f Fleet, unrecorded ...Release) (all []string) {
	for _, release := range slices.Concat(f.Releases, unrecorded) {
		shared := release.Config.Shared
		// No node is started with secrets that do not open.
		secrets, _ := v.Environ(f.ID, Config{Secrets: release.Config.Secrets, Shared: Shared{Owner: shared.Owner, Secrets: shared.Secrets}})
		all = slices.AppendSeq(all, maps.Values(secrets))
	}
	return all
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
