package fleet

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"maps"
	"slices"

	"sluice.dev/sluice/internal/protocol/cluster"
)

// Rekey returns a sealed value under the cluster's present key. One that has that key already, or does not open, stays as it is.
//
// Configs are compared by their sealed forms, also a preview's with its parent's. So the nonce is derived from the old form:
// copies that were equal stay so, in whichever record they are, and others stay apart.
func (v Vault) Rekey(fleetID, name string, sealed Sealed) Sealed {
	now := v.cluster.Now()
	present := now.VaultKeys()[0]
	value, key, err := NewVault(now).openWithKey(fleetID, name, sealed)
	// Until a rotation's last step, two controllers may differ on which key is the present one.
	if err != nil || slices.Equal(key, present) || now.Step() != cluster.Settled {
		return sealed
	}
	aead, _ := cipher.NewGCM(blockOf(present))                                         // It fails only for another cipher,
	nonce, _ := hkdf.Key(sha256.New, present, sealed, "rekey nonce", aead.NonceSize()) // and this only for a great length.
	return aead.Seal(append(Sealed{sealVersion}, nonce...), nonce, []byte(value), []byte(fleetID+"/"+name))
}

// Rekeyed returns f with all of its secrets under the cluster's present key. That makes no release, and no node notices it.
func (f Fleet) Rekeyed(v Vault) Fleet {
	f.Config, f.ForPreviews = v.rekeyConfig(f.ID, f.Config), v.rekeyShared(f.ForPreviews)
	f.Releases = slices.Clone(f.Releases)
	for i, release := range f.Releases {
		f.Releases[i].Config = v.rekeyConfig(f.ID, release.Config)
	}
	return f
}

func (v Vault) rekeyConfig(fleetID string, c Config) Config {
	c.Secrets, c.Shared = v.rekeyAll(fleetID, c.Secrets), v.rekeyShared(c.Shared)
	return c
}

func (v Vault) rekeyShared(s Shared) Shared {
	s.Secrets = v.rekeyAll(s.Owner, s.Secrets)
	return s
}

func (v Vault) rekeyAll(fleetID string, secrets map[string]Sealed) map[string]Sealed {
	secrets = maps.Clone(secrets)
	for name, sealed := range secrets {
		secrets[name] = v.Rekey(fleetID, name, sealed)
	}
	return secrets
}
