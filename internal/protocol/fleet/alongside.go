package fleet

import (
	"maps"
	"slices"
)

// Alongside has the settings and secrets that a deploy adds or changes, in the same release as its program.
type Alongside struct {
	Env     map[string]string `json:"env,omitempty"`
	Secrets map[string]string `json:"secrets,omitempty"`
}

// Names returns those of both kinds.
func (a Alongside) Names() []string {
	return slices.Concat(slices.Sorted(maps.Keys(a.Env)), slices.Sorted(maps.Keys(a.Secrets)))
}

// With returns the fleet with the settings and secrets that its next release will have. The caller must make that release.
func (f Fleet) With(a Alongside, v Vault) (_ Fleet, err error) {
	if len(a.Names()) == 0 {
		return f, nil
	}
	config := f.Config
	if config.Env, err = edited(config.Env, Edit{Set: a.Env}, verbatim); err != nil {
		return f, err
	}
	if config.Secrets, err = edited(config.Secrets, Edit{Set: a.Secrets}, func(name, value string) Sealed { return f.seal(v, name, value) }); err != nil {
		return f, err
	}
	f.Config = config
	return f, config.check()
}

// SettingProblem says why a setting or a secret cannot be set, without quoting it, or is empty.
func SettingProblem(name, value string) string { return envProblem(name, value) }
