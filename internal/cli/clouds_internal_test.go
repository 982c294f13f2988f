package cli

import (
	"fmt"
	"strings"
	"testing"
)

func TestNamingABucketOnAzureOrGoogle(t *testing.T) {
	for _, c := range []struct {
		flags     s3Flags
		key, want string
	}{
		{s3Flags{azure: "https://acct.blob.core.windows.net/cells"}, "", `azure ["https://acct.blob.core.windows.net"] "cells" "" by azure`},
		{s3Flags{azure: "https://acct.blob.core.windows.net/cells/a/b"}, "a2V5", `azure ["https://acct.blob.core.windows.net"] "cells" "a/b/" by acct`},
		{s3Flags{azure: "https://127.0.0.1:1/acct/cells/"}, "a2V5", `azure ["https://127.0.0.1:1/acct"] "cells" "" by acct`},
		{s3Flags{gcs: "gs://cells/a"}, "a2V5", `gcs ["https://storage.googleapis.com"] "cells" "a/" by gcs`},
		{s3Flags{azure: "https://acct.blob.core.windows.net/cells?sig=secret"}, "", "without a SAS"},
		{s3Flags{azure: "http://acct.blob.core.windows.net/cells"}, "", "https://"},
		{s3Flags{azure: "https://acct.blob.core.windows.net"}, "", "no Azure container"},
		{s3Flags{gcsEndpoint: "https://127.0.0.1:1"}, "", "needs a bucket"},
	} {
		t.Setenv(azureKeyVariable, c.key)
		named, err := c.flags.named()
		got := fmt.Sprintf("%s %s by %s%s", named.Service, named.Name(), named.Credentials, named.AccessKey)
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, c.want) || strings.Contains(got, "secret") {
			t.Errorf("%+v: got %s, want %s", c.flags, got, c.want)
		}
	}
}
