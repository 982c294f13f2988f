package admin

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
)

// The endpoints about tokens with roles. A token for one fleet sees and manages only that fleet's.
const (
	// CreateToken takes Name, Role, Hash, and any Fleet and Expires.
	CreateToken Endpoint[Token, None]   = "/v1/access/create"
	ListTokens  Endpoint[None, []Token] = "/v1/access/list"
	// DeleteToken takes Name, and the Hash that ListTokens gave, so that it cannot hit a later token of that name.
	DeleteToken Endpoint[Token, None] = "/v1/access/revoke"
)

const (
	tokenPrefix = "sluice_token_"
	maxTokens   = 1000
)

// NewToken returns the text of a token, of which the cluster is given only the hash.
func NewToken() string { return tokenPrefix + rand.Text() }

// Token is a credential with a role.
type Token struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	// Fleet, unless it is empty, is the one fleet that the token is for, with its previews.
	Fleet   string    `json:"fleet,omitempty"`
	FleetID string    `json:"fleetId,omitempty"`
	Hash    string    `json:"hash"`
	Created time.Time `json:"created"`
	By      string    `json:"by"`
	// Person names whom it acts for, under a policy that wants a second one.
	Person string `json:"person,omitempty"`
	// Expires is zero for a token that lasts until it is revoked.
	Expires time.Time `json:"expires,omitzero"`
	// Lapsed, in a list, says that its fleet has been deleted.
	Lapsed bool `json:"lapsed,omitempty"`
}

func (t Token) detail() string {
	switch {
	case t.Role == "":
		return t.Name
	case t.Fleet == "":
		return fmt.Sprintf("%s --role %s", t.Name, t.Role)
	}
	return fmt.Sprintf("%s --role %s --fleet %s", t.Name, t.Role, t.Fleet)
}

func (c caller) manages(t Token) bool { return c.Fleet == "" || c.FleetID == t.FleetID }

// withToken adds a token. A repeat changes nothing.
func withToken(tokens []Token, t Token) ([]Token, error) {
	if err := fleet.CheckName(t.Name); err != nil {
		return nil, err
	}
	if err := t.Role.Check(); err != nil {
		return nil, err
	}
	i, taken := slices.BinarySearchFunc(tokens, t.Name, func(t Token, name string) int { return strings.Compare(t.Name, name) })
	switch {
	case !digestPattern.MatchString(t.Hash):
		return nil, invalid("a token's hash must be a SHA-256 in hex")
	case t.Name == root.Name:
		return nil, invalid("%s is the name of the cluster's own token", root.Name)
	case taken && tokens[i].Hash == t.Hash && tokens[i].Role == t.Role && tokens[i].FleetID == t.FleetID:
		return tokens, nil
	case taken:
		return nil, fleet.ConflictError(fmt.Sprintf("there is already a token named %s: revoke it first", t.Name))
	case slices.ContainsFunc(tokens, func(other Token) bool { return other.Hash == t.Hash }):
		return nil, fleet.ConflictError("another token has that hash")
	case len(tokens) >= maxTokens:
		return nil, fleet.ConflictError(fmt.Sprintf("the cluster already has %d tokens, which is the limit", maxTokens))
	}
	return slices.Insert(slices.Clone(tokens), i, t), nil
}

func (s *server) mountTokens() {
	serve(s, CreateToken, changes(Admin, "token create").ofAnyFleet(), s.createToken)
	serve(s, ListTokens, looks(Admin).ofAnyFleet(), s.listTokens)
	serve(s, DeleteToken, changes(Admin, "token revoke").ofAnyFleet(), func(ctx context.Context, t Token) (None, error) {
		return None{}, s.changeTokens(ctx, func(tokens []Token) ([]Token, error) {
			i := slices.IndexFunc(tokens, func(other Token) bool { return other.Name == t.Name && other.Hash == t.Hash })
			switch {
			case i >= 0 && !callerOf(ctx).manages(tokens[i]):
				return nil, looks(Admin).check(callerOf(ctx), "")
			case i >= 0:
				return slices.Delete(slices.Clone(tokens), i, i+1), nil
			case !digestPattern.MatchString(t.Hash):
				return nil, invalid("name the token by its hash too, as the list shows it")
			}
			return tokens, nil
		})
	})
}

func (s *server) createToken(ctx context.Context, asked Token) (None, error) {
	who := callerOf(ctx)
	t := Token{Name: asked.Name, Role: asked.Role, Hash: asked.Hash, Fleet: asked.Fleet, Created: s.now(), By: who.String(), Person: who.personOf(asked.Name)}
	if err := looks(Admin).check(who, t.Fleet); err != nil {
		return None{}, err
	}
	var err error
	if t.Expires, err = who.grantUntil(asked.Expires); err != nil {
		return None{}, err
	}
	if t.Fleet != "" {
		f, err := s.Controller.Fleet(t.Fleet)
		switch {
		case err != nil:
			return None{}, refusal(err, t.Fleet)
		case !who.owns(f) || f.Deleted:
			return None{}, refusal(fleet.ErrUnknown, t.Fleet)
		case f.Parent != "":
			return None{}, invalid("%s is a preview: a token for %s covers it", f.Name, f.Parent)
		}
		t.FleetID = f.ID
	}
	return None{}, s.changeTokens(ctx, func(tokens []Token) ([]Token, error) { return withToken(tokens, t) })
}

func (s *server) listTokens(ctx context.Context, _ None) ([]Token, error) {
	current, err := s.readTokens(ctx)
	list := []Token{}
	for _, t := range current.Value {
		if f, _ := s.Controller.Fleet(t.Fleet); callerOf(ctx).manages(t) { // No fleet has an empty ID.
			t.Lapsed = f.ID != t.FleetID
			list = append(list, t)
		}
	}
	return list, err
}

func (s *server) addPreviewToken(ctx context.Context, c Change[fleet.Token]) (_ Receipt, err error) {
	c.With.Created = s.now()
	if c.With.Expires, err = callerOf(ctx).grantUntil(c.With.Expires); err != nil {
		return Receipt{}, err
	}
	return amend(ctx, s, c, func(f fleet.Fleet, c Change[fleet.Token]) (fleet.Fleet, error) { return f.AddToken(c.With) })
}
