package fleet

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"time"
)

// PreviewName is the name of a fleet's preview, as a fleet of its own.
func PreviewName(parent, name string) string { return name + "." + parent }

// IsPreviewOf reports whether f belongs to parent, and not to an earlier fleet of that name.
func (f Fleet) IsPreviewOf(parent Fleet) bool {
	return parent.Exists() && f.Parent == parent.Name && (f.ParentID == "" || f.ParentID == parent.ID)
}

// PreviewOrder asks for a preview, or for its next release.
type PreviewOrder struct {
	Name   string `json:"name"`
	Digest string `json:"digest"`
	// Assets is as in Config.
	Assets string        `json:"assets,omitempty"`
	Cause  string        `json:"cause"`
	TTL    time.Duration `json:"ttl"`
	// Env is added to the preview's own settings.
	Env map[string]string `json:"env,omitempty"`
	// Seed names the parent's seed with which the preview begins, if the order creates it.
	Seed string `json:"seed,omitempty"`
	// Reset is Release.Resets.
	Reset bool `json:"reset,omitempty"`
	// Again only asks what has become of an order that was applied. If there is no trace of that, the preview is unknown.
	Again bool `json:"again,omitempty"`
}

// bodyCopies is how many times a node may hold a request's body. A preview's host ends it if that takes much more than its memory.
const bodyCopies = 8

// DeployPreview deploys to the preview f, and starts its TTL again. If there is
// none, it creates one with the given id. It takes the parent's limits, within
// the quotas, its routes, and what it keeps for previews, but nothing else of its Config.
func (f Fleet) DeployPreview(parent Fleet, o PreviewOrder, id string, now time.Time) (_ Fleet, err error) {
	quota := parent.Spec.Previews
	switch {
	case o.Again:
		return f, ErrUnknown
	case parent.Parent != "":
		return f, invalid("%s is itself a preview", parent.Name)
	case parent.Deleted:
		return f, conflict("%s is being deleted", parent.Name)
	case f.Exists() && !f.IsPreviewOf(parent):
		return f, conflict("%s is left from an earlier fleet named %s, and is about to be deleted: try again", f.Name, parent.Name)
	case o.TTL <= 0 || o.TTL > quota.MaxTTL:
		return f, invalid("the TTL must be above zero and at most previews.maxTTL, which is %s", quota.MaxTTL)
	}
	if err := CheckName(o.Name); err != nil {
		return f, err
	}
	if !f.Exists() {
		f = Fleet{ID: id, Name: PreviewName(parent.Name, o.Name), Parent: parent.Name, Created: now, FixedTimes: parent.HasFixedTimes(), Spent: f.Spent}
		f.Seed.Name = o.Seed
	}
	f.ParentID, f.Renewed, f.Expires = parent.ID, now, now.Add(o.TTL)
	f.Spec = parent.Spec
	f.Spec.Nodes, f.Spec.Domains = Nodes{Min: 1, Max: 1}, nil
	f.Spec.Team = TeamPolicy{}
	f.Spec.Feed, f.Spec.Notify, f.Spec.Groups = Feed{}, nil, nil
	policy := &f.Spec.Rollout
	policy.Rehearse, policy.Watch, policy.Stages, policy.Checks = 0, 0, nil, nil

	limits := parent.Config.Limits
	limits.Memory, limits.Disk, limits.Cores = min(limits.Memory, quota.Memory), min(limits.Disk, 4*quota.Storage), 1
	limits.Body = min(limits.Body, limits.Memory/bodyCopies)
	if limits.Storage == 0 || limits.Storage > quota.Storage {
		limits.Storage = quota.Storage
	}
	f.Config.Limits, f.Config.StrictReads, f.Config.Shared = limits, !parent.LeaseReads, parent.ForPreviews
	f.Config.Routes = parent.Config.Routes
	if f, err = f.WithAssets(o.Assets); err != nil {
		return f, err
	}
	if f.Config.Env, err = edited(f.Config.Env, Edit{Set: o.Env}, verbatim); err != nil {
		return f, err
	}
	return f.add(Release{Digest: o.Digest, Cause: o.Cause, Resets: o.Reset}, now), f.Config.check()
}

func verbatim(_, value string) string { return value }

// HashToken returns what is kept of a token.
func HashToken(token string) string {
	sum := sha256.Sum256([]byte(token))
	return hex.EncodeToString(sum[:])
}

// FindToken reports whether text is a token that may manage the fleet's previews.
func (f Fleet) FindToken(text string) (Token, bool) {
	hash := HashToken(text)
	i := slices.IndexFunc(f.Tokens, func(t Token) bool { return t.Hash == hash })
	if i < 0 || f.Deleted {
		return Token{}, false
	}
	return f.Tokens[i], true
}

const maxTokens = 32

// AddToken lets the holder of a token manage the fleet's previews.
func (f Fleet) AddToken(token Token) (Fleet, error) {
	switch {
	case f.Parent != "":
		return f, invalid("%s is itself a preview", f.Name)
	case slices.ContainsFunc(f.Tokens, func(t Token) bool { return t.Name == token.Name }):
		return f, conflict("%s already has a token named %s: revoke it first", f.Name, token.Name)
	case len(f.Tokens) >= maxTokens:
		return f, conflict("%s already has %d tokens, which is the limit", f.Name, maxTokens)
	}
	f.Tokens = append(slices.Clone(f.Tokens), token)
	return f, CheckName(token.Name)
}

// RevokeToken undoes AddToken.
func (f Fleet) RevokeToken(name string) (Fleet, error) {
	i := slices.IndexFunc(f.Tokens, func(t Token) bool { return t.Name == name })
	if i < 0 {
		return f, invalid("%s has no token named %q", f.Name, name)
	}
	f.Tokens = slices.Delete(slices.Clone(f.Tokens), i, i+1)
	return f, nil
}
