package admin

import (
	"net/http"
	"testing"

	"sluice.dev/sluice/internal/protocol/fleet"
)

func TestADevelopersClusterTakesNoReceiverOfProductionFromAFile(t *testing.T) {
	const production, local, named = "https://feed.example.test/", "http://127.0.0.1:9/", "https://tunnel.example.test/"
	for _, c := range []struct{ flag, file, want string }{{"", production, ""}, {"", local, local}, {named, production, named}} {
		w := newWorld(t)
		api := NewServer(Config{Controller: fakeController{w, 0}, Cluster: w.config, Bucket: w.bucket, Development: &fleet.Development{FeedURL: c.flag}})
		w.intercept.Store(new(func(rw http.ResponseWriter, r *http.Request, _ http.Handler) { api.ServeHTTP(rw, r) }))
		w.apply("name: notes\nnotify: [{url: 'https://chat.example.test/'}]\nrollout: {checks: ['https://smoke.example.test/']}\nfeed: {url: '" + c.file + "'}")
		if spec := w.fleet("notes").Spec; spec.Feed.URL != c.want || len(spec.Notify) > 0 || len(spec.Rollout.Checks) > 0 {
			t.Errorf("%+v: the feed is %q, the receivers are %v, and the checks %v", c, spec.Feed.URL, spec.Notify, spec.Rollout.Checks)
		}
	}
}
