package sim

import (
	"errors"
	"net/http"
	"path"
	"strconv"
)

// outside stands for the services that fleet files name.
type outside struct{ *controlled }

// RoundTrip leaves a request to the scenario's services, if it has any. Otherwise it answers with the status that the
// URL's path ends in, and not at all if that ends in none.
func (o outside) RoundTrip(r *http.Request) (*http.Response, error) {
	o.mu.Lock()
	services := o.services
	o.mu.Unlock()
	if services != nil {
		return services(r)
	}
	if status, err := strconv.Atoi(path.Base(r.URL.Path)); err == nil {
		return &http.Response{StatusCode: status, Body: http.NoBody}, nil
	}
	return nil, errors.New("no route to host")
}
