package fleet

import (
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"fmt"
	"maps"

	"sluice.dev/sluice/internal/protocol/cluster"
)

// Sealed is a secret as it is stored: a version byte, a nonce, then AES-256-GCM.
type Sealed []byte

const sealVersion = 1

// ErrSealed means that a vault cannot open a secret.
var ErrSealed = errors.New("cannot open a secret")

// Vault seals secrets under a key that is derived from the cluster's secret, which is not in the store.
// It also opens what was sealed under the cluster's earlier secrets.
type Vault struct{ cluster cluster.Config }

// NewVault returns a cluster's vault, whose keys change with the cluster's.
func NewVault(c cluster.Config) Vault { return Vault{c} }

func blockOf(key []byte) cipher.Block {
	block, _ := aes.NewCipher(key) // It fails only for a key of the wrong size, which no cluster file has.
	return block
}

func cipherOf(key []byte) cipher.AEAD {
	aead, _ := cipher.NewGCMWithRandomNonce(blockOf(key)) // It fails only for another cipher.
	return aead
}

// Seal encrypts a secret so that it opens only under this name, in this fleet.
func (v Vault) Seal(fleetID, name, value string) Sealed {
	return cipherOf(v.cluster.VaultKeys()[0]).Seal(Sealed{sealVersion}, nil, []byte(value), []byte(fleetID+"/"+name))
}

// reseal returns one fleet's secrets as another's. One that does not open stays as it is, so that starting a node says what is wrong.
func (v Vault) reseal(fromID, toID string, secrets map[string]Sealed) map[string]Sealed {
	secrets = maps.Clone(secrets)
	for name, sealed := range secrets {
		if value, err := v.open(fromID, name, sealed); err == nil {
			secrets[name] = v.Seal(toID, name, value)
		}
	}
	return secrets
}

// Environ returns the environment of a release's nodes: its settings, and its secrets in the clear.
func (v Vault) Environ(fleetID string, c Config) (map[string]string, error) {
	environ := make(map[string]string, len(c.Env)+len(c.Secrets))
	if c.Shared.Owner != "" {
		var err error
		if environ, err = v.Environ(c.Shared.Owner, c.Shared.config()); err != nil {
			return nil, err
		}
	}
	maps.Copy(environ, c.Env)
	for name, sealed := range c.Secrets {
		value, err := v.open(fleetID, name, sealed)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrSealed, err)
		}
		environ[name] = value
	}
	return environ, nil
}

// Secret returns the present value of one of a fleet's own secrets. It is empty if there is none that opens.
func (v Vault) Secret(f Fleet, name string) string {
	value, _ := v.open(f.ID, name, f.Config.Secrets[name])
	return value
}

func (v Vault) open(fleetID, name string, sealed Sealed) (string, error) {
	value, _, err := v.openWithKey(fleetID, name, sealed)
	return value, err
}

func (v Vault) openWithKey(fleetID, name string, sealed Sealed) (value string, key []byte, _ error) {
	if len(sealed) == 0 || sealed[0] != sealVersion {
		return "", nil, fmt.Errorf("secret %s has a format that this Sluice does not read", name)
	}
	for _, key := range v.cluster.VaultKeys() {
		if value, err := cipherOf(key).Open(nil, nil, sealed[1:], []byte(fleetID+"/"+name)); err == nil {
			return string(value), key, nil
		}
	}
	return "", nil, fmt.Errorf("secret %s was not sealed with this cluster's secret", name)
}
