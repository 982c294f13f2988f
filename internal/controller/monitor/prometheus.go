package monitor

import (
	"cmp"
	"encoding/json"
	"io"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/common/model"

	"sluice.dev/sluice/internal/protocol/fleet"
)

const maxAnswerBytes fleet.Bytes = 1 << 20

// queryURL keeps the address's path and parameters, which a proxy in front of Prometheus may need.
func queryURL(address *url.URL, query string) *url.URL {
	u, parameters := address.JoinPath("/api/v1/query"), address.Query()
	parameters.Set("query", query)
	if u.RawQuery = parameters.Encode(); !strings.HasPrefix(u.Path, "/") { // JoinPath leaves an empty path relative.
		u.Path = "/" + u.Path
	}
	return u
}

// envelope is what Prometheus's HTTP API answers to an instant query.
type envelope struct {
	Status, Error string
	Warnings      []string
	Data          struct {
		ResultType model.ValueType
		Result     json.RawMessage
	}
}

func readQuery(c fleet.Check, response *http.Response) Answer {
	body, err := io.ReadAll(io.LimitReader(response.Body, int64(maxAnswerBytes)+1))
	if err != nil {
		return answer(Unknown, c, "does not answer: %v", err)
	}
	var e envelope
	switch err := json.Unmarshal(body, &e); {
	case len(body) > int(maxAnswerBytes):
		return answer(Unknown, c, "has over %s of series: sum them in the query", maxAnswerBytes)
	case e.Error != "":
		return answer(Unknown, c, "has no value: Prometheus answered %d: %s", response.StatusCode, e.Error)
	case response.StatusCode != http.StatusOK:
		return answer(Unknown, c, "has no value: Prometheus answered %d", response.StatusCode)
	case err != nil || e.Status != "success":
		return answer(Unknown, c, "has no value: the answer is not one of Prometheus")
	}
	series, ok := e.series()
	if !ok {
		return answer(Unknown, c, "has no value: the query gives a %s, and must give numbers", e.Data.ResultType)
	}
	// Remarks on a query's style begin with "PromQL". Any other warning says that data is missing, and a sum of the rest proves nothing.
	if i := slices.IndexFunc(e.Warnings, func(w string) bool { return !strings.HasPrefix(w, "PromQL ") }); i >= 0 {
		return answer(Unknown, c, "has only part of its data: %s", e.Warnings[i])
	}
	return judge(c, series)
}

func (e envelope) series() (series model.Vector, ok bool) {
	switch e.Data.ResultType {
	case model.ValVector:
		err := json.Unmarshal(e.Data.Result, &series)
		return series, err == nil
	case model.ValScalar:
		var scalar model.Scalar
		err := json.Unmarshal(e.Data.Result, &scalar)
		return model.Vector{{Value: scalar.Value}}, err == nil
	}
	return nil, false
}

// judge goes by the series that is furthest out of bounds, or nearest to them. NaN, which is what 0/0 gives, is no data.
func judge(c fleet.Check, series model.Vector) Answer {
	series = slices.DeleteFunc(series, func(s *model.Sample) bool { return s == nil || s.Histogram != nil || math.IsNaN(float64(s.Value)) })
	if len(series) == 0 {
		return answer(Unknown, c, "has no data")
	}
	slices.SortStableFunc(series, func(a, b *model.Sample) int { return cmp.Compare(a.Value, b.Value) })
	quote := func(s *model.Sample) string {
		if len(series) == 1 {
			return number(float64(s.Value))
		}
		return number(float64(s.Value)) + " for " + s.Metric.String()
	}
	switch p, lowest, highest := c.Prometheus, series[0], series[len(series)-1]; {
	case p.Max.Set && float64(highest.Value) > p.Max.Value:
		return answer(Failed, c, "is %s, above its max of %s", quote(highest), number(p.Max.Value))
	case p.Min.Set && float64(lowest.Value) < p.Min.Value:
		return answer(Failed, c, "is %s, below its min of %s", quote(lowest), number(p.Min.Value))
	case p.Max.Set:
		return answer(Passed, c, "is %s", quote(highest))
	default:
		return answer(Passed, c, "is %s", quote(lowest))
	}
}

// number is exact, so that a value never reads the same as the bound that it has passed.
func number(value float64) string {
	if size := math.Abs(value); size != 0 && (size < 1e-6 || size >= 1e15) {
		return strconv.FormatFloat(value, 'g', -1, 64)
	}
	return strconv.FormatFloat(value, 'f', -1, 64)
}
