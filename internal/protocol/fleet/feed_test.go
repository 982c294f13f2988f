package fleet

import (
	"strings"
	"testing"
)

func TestAFeedNeedsAPlainURL(t *testing.T) {
	for _, url := range []string{"localhost:9/feed", "ftp://localhost/", "http://me:secret@localhost/", `"http://localhost/a b"`} {
		if _, err := ParseFile([]byte("name: a\nfeed:\n  url: " + url)); err == nil || !strings.HasPrefix(err.Error(), "line 3: feed.url: want a URL") {
			t.Errorf("%s: %v", url, err)
		}
	}
}

func TestNoPreviewOrTestHasProductionsConsumer(t *testing.T) {
	production := Spec{Feed: Feed{URL: "https://localhost.example.com/feed"}}
	if (Fleet{Spec: production}).FeedURL() == "" || (Fleet{Spec: production, Parent: "notes"}).FeedURL() != "" {
		t.Error("only the parent is to have a consumer")
	}
	if local := (Feed{URL: "http://127.0.0.1:9/"}); local.IfLocal() != local || production.Feed.IfLocal().URL != "" {
		t.Error("only a consumer on this machine is local")
	}
}
