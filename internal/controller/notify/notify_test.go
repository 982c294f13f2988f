package notify

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/feed"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
)

var noon = time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)

func fleetWith(urls ...string) fleet.Fleet {
	f := fleet.Fleet{ID: "id", Name: "notes"}
	for _, url := range urls {
		f.Spec.Notify = append(f.Spec.Notify, fleet.Receiver{URL: url})
	}
	return f
}

func deployed(f fleet.Fleet, cause string) fleet.Fleet {
	return Record(f, f.Deploy("digest", cause, fleet.Options{}, noon), 0, noon)
}

func TestANoticeNamesNoCellAndAPreviewHasNone(t *testing.T) {
	f := deployed(fleetWith("http://a"), "first")
	judged := f
	judged.Progress = f.Progress.After(1, fleet.Judged{Verdict: `errors: 9 failed, in cells such as "ada", "bob"; logged: no row for ada`})
	fresh := Record(f, judged, f.Notices.Last, noon).Notices.Fresh
	if len(fresh) != 1 || fresh[0].Seq <= f.Notices.Last || !strings.Contains(fresh[0].Message, "9 failed") || strings.Contains(fresh[0].Message, "ada") {
		t.Errorf("got %+v", fresh)
	}
	if f.Parent = "parent"; deployed(f, "of a preview").Notices.Fresh != nil {
		t.Error("a preview has notices")
	}
}

func TestAReleaseThatReachedEveryCellHasOneEndThoughTheNextComesBeforeItsOldNodesAreGone(t *testing.T) {
	for name, c := range map[string]struct {
		happened []fleet.Happening
		ended    time.Time
		want     string
	}{
		"under way":           {want: "start 2;"},
		"old nodes are left":  {happened: []fleet.Happening{fleet.Completed{}}, want: "end 1;start 2;"},
		"its end was told of": {happened: []fleet.Happening{fleet.Completed{}}, ended: noon, want: "start 2;"},
		"judged bad":          {happened: []fleet.Happening{fleet.Completed{}, fleet.Judged{Verdict: "errors"}}, want: "start 2;"},
	} {
		f := deployed(fleetWith("http://a"), "first")
		f.Notices.Fresh, f.Progress.Rollout = nil, fleet.Rollout{Release: 1, Ended: c.ended}
		for _, h := range c.happened {
			f.Progress = f.Progress.After(1, h)
		}
		var got string
		for _, n := range deployed(Record(f, f, 0, noon), "second").Notices.Fresh {
			got += fmt.Sprintf("%s %d;", n.Kind, n.Release)
		}
		if got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

func TestWhatWaitsFollowsItsReceiverOrGoesToTheOneInItsPlace(t *testing.T) {
	f := deployed(fleetWith("http://a", "http://typo"), "first")
	box, _ := Outbox{}.Follow(f)
	box = box.Sent(f.Spec.Notify[0].Key(), f.Notices.Last)
	for urls, want := range map[string]string{"http://typo http://a": "10", "http://a http://mended": "01", "http://a http://typo http://new": "010", "http://new http://typo": "01"} {
		f.Spec = fleetWith(strings.Fields(urls)...).Spec
		next, _ := box.Follow(f)
		var got string
		for _, q := range next.Queues {
			got += string(rune('0' + len(q.Waiting)))
		}
		if got != want {
			t.Errorf("for %s there wait %s", urls, got)
		}
	}
}

func TestAFullQueueDropsItsOldest(t *testing.T) {
	f := fleetWith("http://a")
	for f.Notices.Last < MostWaiting+2 {
		f.Notices.Last++
		f.Notices.Fresh = append(f.Notices.Fresh, fleet.Notice{Seq: f.Notices.Last})
	}
	box, dropped := Outbox{}.Follow(f)
	if first, _ := box.Next(f.Spec.Notify[0].Key()); dropped != 2 || first.Seq != 3 {
		t.Errorf("%d were dropped, and %d is next", dropped, first.Seq)
	}
}

type recorder struct {
	status int
	header http.Header
	body   []byte
}

func (rec *recorder) RoundTrip(r *http.Request) (*http.Response, error) {
	rec.header, rec.body = r.Header, testkit.Must(io.ReadAll(r.Body))
	return &http.Response{StatusCode: rec.status, Body: http.NoBody}, nil
}

func TestAPostIsSignedUnderItsIDAndOnlyA2xxTakesIt(t *testing.T) {
	f := deployed(fleetWith("http://a"), `"quoted"`)
	m, rec := MessageOf(f, f.Notices.Fresh[0]), &recorder{status: http.StatusOK}
	var got Message
	if err := Post(t.Context(), rec, f.Spec.Notify[0], m, "key", noon); err != nil || json.Unmarshal(rec.body, &got) != nil || got != m {
		t.Errorf("sent %s: %v", rec.body, err)
	}
	if err := feed.Verify(rec.header, "key", rec.body, noon); err != nil || rec.header.Get("Webhook-Id") != m.ID {
		t.Errorf("the header is %v: %v", rec.header, err)
	}
	if _, err := feed.Decode(rec.body); err == nil {
		t.Error("it passes for entries of the feed, which has the same key")
	}
	if rec.status = http.StatusFound; Post(t.Context(), rec, f.Spec.Notify[0], m, "", noon) == nil {
		t.Error("a redirect counts as taken")
	}
}

func TestUsersTextStaysTextInSlack(t *testing.T) {
	f := deployed(fleetWith("http://a"), "<!channel> & <http://x|*click*>\nnotes: release 9 is bad")
	var got struct {
		Text   string
		Mrkdwn *bool
	}
	testkit.Must(0, json.Unmarshal(testkit.Must(MessageOf(f, f.Notices.Fresh[0]).body(fleet.SlackFormat)), &got))
	if got.Text != "notes: release 1: &lt;!channel&gt; &amp; &lt;http://x|*click*&gt; notes: release 9 is bad" || *got.Mrkdwn {
		t.Errorf("got %+v", got)
	}
}
