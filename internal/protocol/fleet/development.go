package fleet

import (
	"cmp"
	"os"
)

// EnvDevelopment is set for the roles of the cluster of `sluice dev`. Its value is Development.FeedURL.
const EnvDevelopment = "SLUICE_DEVELOPMENT"

// Development says that a cluster is a developer's. That is given the same fleet file as production is, and must reach none of production's receivers or monitors.
type Development struct {
	// FeedURL is the consumer that the developer has named, if any.
	FeedURL string
}

// DevelopmentOfProcess returns nil unless this process belongs to a developer's cluster.
func DevelopmentOfProcess() *Development {
	if url, set := os.LookupEnv(EnvDevelopment); set {
		return &Development{url}
	}
	return nil
}

// Confine returns a file as the cluster applies it, whichever command brings it. A nil Development changes nothing.
func (d *Development) Confine(file File) File {
	if d != nil {
		file.Feed.URL, file.Notify, file.Rollout.Checks = cmp.Or(d.FeedURL, file.Feed.IfLocal().URL), nil, nil
	}
	return file
}
