package monitor

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/protocol/fleet"
)

// handled answers in the test's own process.
type handled http.HandlerFunc

func (h handled) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	h(w, r)
	return w.Result(), nil
}

func answering(status int, body string) handled {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(status)
		_, _ = io.WriteString(w, body)
	}
}

var query = fleet.Check{Name: "errors", Prometheus: fleet.Prometheus{
	Address: "http://prometheus.test", Query: "a + b", Min: fleet.Bound{Set: true}, Max: fleet.Bound{Set: true, Value: 0.01},
}}

func TestOnlyAValueOutOfBoundsFailsAQuery(t *testing.T) {
	vector := func(values ...string) string {
		for i, value := range values {
			values[i] = `{"metric":{"zone":"` + string(rune('a'+i)) + `"},"value":[1,"` + value + `"]}`
		}
		return `{"status":"success","data":{"resultType":"vector","result":[` + strings.Join(values, ",") + `]}}`
	}
	warned := func(warning string) string { return `{"warnings":["` + warning + `"],` + vector("0")[1:] }
	for _, c := range []struct {
		status int
		body   string
		want   Answer
	}{
		{200, vector("0.01"), Answer{Passed, "errors is 0.01"}},
		{200, vector("0.0100001"), Answer{Failed, "errors is 0.0100001, above its max of 0.01"}},
		{200, vector("-1"), Answer{Failed, "errors is -1, below its min of 0"}},
		{200, vector("+Inf"), Answer{Failed, "errors is +Inf, above its max of 0.01"}},
		{200, vector("0", "3", "NaN", "2"), Answer{Failed, `errors is 3 for {zone="b"}, above its max of 0.01`}},
		{200, `{"status":"success","data":{"resultType":"scalar","result":[1,"0"]}}`, Answer{Passed, "errors is 0"}},
		{200, vector(), Answer{Unknown, "errors has no data"}},
		{200, vector("NaN"), Answer{Unknown, "errors has no data"}},
		{200, warned("a shard is away"), Answer{Unknown, "errors has only part of its data: a shard is away"}},
		{200, warned("PromQL info: metric might not be a counter"), Answer{Passed, "errors is 0"}},
		{200, `{"status":"success","data":{"resultType":"matrix","result":[]}}`, Answer{Unknown, "errors has no value: the query gives a matrix, and must give numbers"}},
		{200, "<html>Sign in", Answer{Unknown, "errors has no value: the answer is not one of Prometheus"}},
		{200, strings.Repeat(" ", 2<<20), Answer{Unknown, "errors has over " + maxAnswerBytes.String() + " of series: sum them in the query"}},
		{400, `{"status":"error","error":"parse error"}`, Answer{Unknown, "errors has no value: Prometheus answered 400: parse error"}},
		{503, vector("1"), Answer{Unknown, "errors has no value: Prometheus answered 503"}},
	} {
		if got := Ask(t.Context(), answering(c.status, c.body), query, ""); got != c.want {
			t.Errorf("%d %.100s: got %v", c.status, c.body, got)
		}
	}
}

func TestAQueryKeepsThePathAndParametersOfItsAddress(t *testing.T) {
	for address, want := range map[string]string{
		"http://a":              "/api/v1/query?query=a+%2B+b",
		"http://a/prom/?org=us": "/prom/api/v1/query?org=us&query=a+%2B+b",
	} {
		c, got := query, ""
		c.Prometheus.Address = address
		if Ask(t.Context(), handled(func(_ http.ResponseWriter, r *http.Request) { got = r.URL.RequestURI() }), c, ""); got != want {
			t.Errorf("%s: asked for %s", address, got)
		}
	}
}

func TestASecretGoesOnlyToItsChecksAddressAndItsFaultsBlameNoRelease(t *testing.T) {
	check := fleet.Check{Name: "smoke", URL: "http://monitor.test/", Authorization: "TOKEN"}
	var sent []string
	redirects := handled(func(w http.ResponseWriter, r *http.Request) {
		sent = append(sent, r.URL.Host+" "+r.Header.Get("Authorization"))
		http.Redirect(w, r, "http://other.test/", http.StatusFound)
	})
	if got := Ask(t.Context(), redirects, check, ""); got != (Answer{Unknown, "smoke cannot be asked: the fleet has no secret TOKEN"}) {
		t.Errorf("without the secret: %v", got)
	}
	if got := Ask(t.Context(), redirects, check, "Bearer x"); got.Outcome != Failed || strings.Join(sent, ",") != "monitor.test Bearer x" {
		t.Errorf("got %v, after sending %q", got, sent)
	}
	if got := Ask(t.Context(), answering(401, ""), check, "Bearer x"); got != (Answer{Unknown, "smoke refuses the secret TOKEN with 401"}) {
		t.Errorf("with a wrong secret: %v", got)
	}
}

func TestAMonitorThatIsUnavailableFailsNoRelease(t *testing.T) {
	for want, statuses := range map[Outcome][]int{Passed: {200, 204}, Failed: {302, 404, 417, 500}, Unknown: {408, 429, 502, 503, 504}} {
		for _, status := range statuses {
			if got := Ask(t.Context(), answering(status, ""), fleet.Check{URL: "http://monitor.test/"}, ""); got.Outcome != want {
				t.Errorf("%d: got %v", status, got)
			}
		}
	}
}
