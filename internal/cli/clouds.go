package cli

import (
	"cmp"
	"errors"
	"net"
	"net/url"
	"os"
	"strings"

	"sluice.dev/sluice/internal/base/bucket"
)

const (
	azureKeyVariable = "AZURE_STORAGE_KEY"
	googleEndpoint   = "https://storage.googleapis.com"
)

// splitBucket splits BUCKET or BUCKET/PREFIX. A prefix gets a slash at its end.
func splitBucket(place string) (name, prefix string) {
	name, prefix, _ = strings.Cut(strings.TrimRight(place, "/")+"/", "/")
	return name, prefix
}

// azureContainer takes the URL of a container, which a prefix may follow. Its errors leave out the URL, which may have a signature.
func azureContainer(address string) (bucket.Config, error) {
	u, err := url.Parse(address)
	if err != nil || u.Scheme != "https" || u.Host == "" || u.User != nil || u.RawQuery != "" || u.Fragment != "" {
		return bucket.Config{}, errors.New("give an Azure container as https://ACCOUNT.blob.core.windows.net/CONTAINER, without a SAS")
	}
	endpoint, path := "https://"+u.Host, strings.TrimPrefix(u.Path, "/")
	account, _, _ := strings.Cut(u.Hostname(), ".")
	if net.ParseIP(u.Hostname()) != nil { // An emulator has the account in the path.
		account, path, _ = strings.Cut(path, "/")
		endpoint += "/" + account
	}
	c := bucket.Config{Service: bucket.Azure, Endpoints: []string{endpoint}, Credentials: string(bucket.Azure)}
	if c.Bucket, c.Prefix = splitBucket(path); c.Bucket == "" {
		return c, errors.New("the URL names no Azure container")
	}
	if key := os.Getenv(azureKeyVariable); key != "" {
		c.Credentials, c.AccessKey, c.SecretKey = "", account, key
	}
	return c, nil
}

// googleBucket takes BUCKET or BUCKET/PREFIX, and an endpoint that may be empty.
func googleBucket(place, endpoint string) bucket.Config {
	c := bucket.Config{Service: bucket.Google, Endpoints: []string{cmp.Or(endpoint, googleEndpoint)}, Credentials: string(bucket.Google)}
	c.Bucket, c.Prefix = splitBucket(strings.TrimPrefix(place, "gs://"))
	return c
}
