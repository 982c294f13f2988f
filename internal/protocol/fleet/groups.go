package fleet

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"sluice.dev/sluice/internal/protocol/keyspace"
)

// Groups has each group's cells. A group goes first if it has a stage, and stays behind if it is held. It cannot do both.
type Groups map[string][]Member

// Member is a cell of a group. Only its name's hash is kept, so that no copy of the record has a name that is purged later.
// So a purge, or a move, need not touch a group: only the fleet file says who is in one.
type Member struct {
	Hash keyspace.Hash `json:"hash,string"`
}

// Members returns the cells of these names.
func Members(names ...string) []Member {
	members := make([]Member, len(names))
	for i, name := range names {
		members[i].Hash = keyspace.HashOf(name)
	}
	return members
}

func parseMember(name string) (Member, error) {
	if keyspace.CheckName(name) != nil {
		return Member{}, fmt.Errorf(`a cell's name of 1 to %d bytes, other than "." and ".."`, keyspace.MaxNameBytes)
	}
	return Members(name)[0], nil
}

// UnmarshalJSON also takes a cell's name, for callers of the admin API.
func (m *Member) UnmarshalJSON(data []byte) (err error) {
	type plain Member
	var name string
	if json.Unmarshal(data, &name) != nil {
		return json.Unmarshal(data, (*plain)(m))
	}
	if *m, err = parseMember(name); err != nil {
		return fmt.Errorf("want %w", err)
	}
	return nil
}

// MaxGroupedCells bounds the cells of all groups together, since each takes about ten more leases.
const MaxGroupedCells = 256

// maxGroups bounds the nodes that groups take.
const maxGroups = 16

// ForGroup brings a group's cells together on a node of their own. They keep their release.
const ForGroup Purpose = "group"

// Names returns those of the groups, in order.
func (g Groups) Names() []string { return slices.Sorted(maps.Keys(g)) }

// problem is File.problem for the groups.
func (g Groups) problem() (key, problem string) {
	if len(g) > maxGroups {
		return "groups", fmt.Sprintf("want at most %d groups", maxGroups)
	}
	first := map[Member]string{}
	for _, name := range g.Names() {
		if !namePattern().MatchString(name) {
			return "groups." + name, nameRule
		}
		for i, cell := range g[name] {
			key := fmt.Sprintf("groups.%s[%d]", name, i)
			if first[cell] != "" {
				return key, "this cell is already " + first[cell]
			}
			if first[cell] = key; len(first) > MaxGroupedCells {
				return "groups", fmt.Sprintf("want at most %d cells in all", MaxGroupedCells)
			}
		}
	}
	return "", ""
}

// groupStageProblem says what is wrong with a stage that names a group, given the stages before it.
func groupStageProblem(stage Stage, earlier []Stage, groups Groups) string {
	_, known := groups[stage.Group]
	switch {
	case stage.Percent != 0:
		return "want a group or a percent, and not both"
	case !known:
		return fmt.Sprintf("`groups` has no group named %.64q", stage.Group)
	case slices.ContainsFunc(earlier, func(s Stage) bool { return s.Group == "" }):
		return "a group goes before the canary, so list its stage before those that have a percent"
	case slices.ContainsFunc(earlier, func(s Stage) bool { return s.Group == stage.Group }):
		return "this group already has a stage"
	}
	return ""
}

func (p Policy) groupStageCount() int {
	if i := slices.IndexFunc(p.Stages, func(s Stage) bool { return s.Group == "" }); i >= 0 {
		return i
	}
	return len(p.Stages)
}

// ShareStages returns the stages that follow the canary.
func (p Policy) ShareStages() []Stage { return p.Stages[p.groupStageCount():] }

// HasStage reports whether a group goes first.
func (p Policy) HasStage(group string) bool {
	return group != "" && slices.ContainsFunc(p.Stages, func(s Stage) bool { return s.Group == group })
}

// GroupStages returns those at which the newest release stops before its canary. A fleet's first release has nobody to go ahead of.
func (f Fleet) GroupStages() []Stage {
	newest := f.Newest()
	if newest.SkipsStages() || newest.SkipsStops() || f.Progress.CompletedBefore(newest.Number) == 0 {
		return nil
	}
	return f.Spec.Rollout.Stages[:f.Spec.Rollout.groupStageCount()]
}

// NextGroupStage returns the first that a rollout of the newest release has yet to pass. One that is added after the canary is for the next release.
func (f Fleet) NextGroupStage(r Rollout) (Stage, bool) {
	stages := f.GroupStages()
	i := slices.IndexFunc(stages, func(s Stage) bool { return !slices.Contains(r.GroupsPassed, s.Group) })
	if i < 0 || r.Passed > 0 || f.Progress.Reached(r.Release) {
		return Stage{}, false
	}
	return stages[i], true
}

// KeepsApart reports whether a group's cells are to have a node of their own.
func (f Fleet) KeepsApart(group string) bool {
	return f.Spec.Rollout.HasStage(group) || f.IsHeld(group)
}

// promoteGroup is Promote for a group's stage.
func (f Fleet) promoteGroup(group string) (Fleet, error) {
	newest, rollout := f.Newest(), f.Progress.Rollout
	next, _ := f.NextGroupStage(rollout)
	switch {
	case !slices.ContainsFunc(f.GroupStages(), func(s Stage) bool { return s.Group == group && s.Manual }):
		return f, conflict("release %d has no manual stage for the group %.64q", newest.Number, group)
	case slices.Contains(newest.PromotedGroups, group):
		return f, nil
	case rollout.Release != newest.Number || next.Group != group:
		return f, conflict("release %d is not at the stage of the group %s", newest.Number, group)
	}
	f.Releases = slices.Clone(f.Releases)
	f.Releases[len(f.Releases)-1].PromotedGroups = append(slices.Clip(newest.PromotedGroups), group)
	return f, nil
}

// GroupStatus describes a group. It names no cell.
type GroupStatus struct {
	Name string `json:"name"`
	// Cells counts the names in the fleet file.
	Cells int `json:"cells"`
	// Followers counts the other cells that go with the group, since they were made in its ranges after those were set apart.
	Followers int `json:"followers,omitempty"`
	// Absent counts the names that are known to have no cell, as a misspelt one has none.
	Absent int `json:"absent,omitempty"`
	// Releases has, in order, those that its cells are on.
	Releases []int `json:"releases"`
	// Staged says that it goes before the canary.
	Staged bool  `json:"staged,omitempty"`
	Hold   *Hold `json:"hold,omitempty"`
	// HoldAwaits says why the hold may not be relied on yet, if so.
	HoldAwaits string `json:"holdAwaits,omitempty"`
	// Misses names what a held group lacks of the newest release.
	Misses []string `json:"misses,omitempty"`
	// Reason says what the group waits for, if anything.
	Reason string `json:"reason,omitempty"`
}
