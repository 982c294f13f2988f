package cli

import (
	"testing"

	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/paths"
)

func TestFleetsThatShareAConsumerMoveNoCell(t *testing.T) {
	none, east, west := fleet.Feed{}, fleet.Feed{URL: "https://index.example.com/east"}, fleet.Feed{URL: "https://index.example.com/west"}
	for feeds, refused := range map[[2]fleet.Feed]bool{{none, none}: false, {east, none}: false, {east, west}: false, {east, east}: true} {
		if err := checkFeeds(feeds[0], feeds[1]); (err != nil) != refused {
			t.Errorf("a move from %v to %v says %v", feeds[0], feeds[1], err)
		}
	}
}

func TestNoCellMovesToAFleetWhoseRoutesGiveItsPathsToAnother(t *testing.T) {
	teams, pages := paths.Table{{Path: "/{team}/{page}", Cell: "{team}"}}, paths.Table{{Path: "/{team}/{page}", Cell: "{page}"}}
	if same, other := checkRoutes(teams, teams), checkRoutes(teams, pages); same != nil || other == nil {
		t.Errorf("the same routes get %v, and others %v", same, other)
	}
}
