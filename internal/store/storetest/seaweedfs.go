package storetest

import (
	"crypto/rand"
	"fmt"
	"os"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
)

// Seaweed is a SeaweedFS server.
type Seaweed struct {
	*Foreign
	// Spare has a second key with the same rights.
	Spare  bucket.Config
	launch func()
}

// SeaweedFS runs that server, with its telemetry off.
func SeaweedFS(t testing.TB) Seaweed {
	t.Helper()
	s := Seaweed{Foreign: newForeign(t, "weed")}
	spare := bucket.Config{AccessKey: "second-key", SecretKey: rand.Text()}
	s.writeKeys(s.Config, spare)
	args := []string{
		"-logtostderr=true", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-master.volumeSizeLimitMB=1024", "-volume.max=64", "-filer.localSocket=filer.sock",
		"-s3", "-s3.config=keys.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock",
		"-s3.cert.file=" + certificateFile, "-s3.key.file=" + keyFile,
	}
	ports := s.freePorts(8)
	for i, part := range []string{"master", "volume", "filer", "s3"} {
		args = append(args, fmt.Sprintf("-%s.port=%d", part, ports[2*i]), fmt.Sprintf("-%s.port.grpc=%d", part, ports[2*i+1]))
		// It has no setting for where these go.
		t.Cleanup(func() { os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", part, ports[2*i+1])) })
	}
	// Asked for more than one volume, a new master holds writes up for 15 s.
	s.launch = func() { s.start(ports[6], []string{"WEED_MASTER_VOLUME_GROWTH_COPY_1=1"}, args) }
	s.launch()
	s.Spare = s.Config
	s.Spare.AccessKey, s.Spare.SecretKey = spare.AccessKey, spare.SecretKey
	return s
}

// Revoke kills the server and starts it again with only the spare key, which becomes Config.
func (s Seaweed) Revoke() {
	s.t.Helper()
	s.kill()
	s.Config = s.Spare
	s.writeKeys(s.Config)
	s.launch()
}

func (s Seaweed) writeKeys(keys ...bucket.Config) {
	var listed []string
	for _, key := range keys {
		listed = append(listed, fmt.Sprintf(`{"accessKey": %q, "secretKey": %q}`, key.AccessKey, key.SecretKey))
	}
	s.write("keys.json", `{"identities": [{"name": "cluster", "actions": ["Admin"], "credentials": [`+strings.Join(listed, ", ")+`]}]}`)
}
