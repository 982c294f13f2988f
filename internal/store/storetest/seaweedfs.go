package storetest

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
)

// Seaweed is a SeaweedFS server.
type Seaweed struct{ *Foreign }

// SeaweedFS runs that server, with its telemetry off.
func SeaweedFS(t testing.TB) Seaweed {
	t.Helper()
	s := Seaweed{newForeign(t, "weed")}
	s.writeKeys(s.Config)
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
	s.start(ports[6], nil, args)
	return s
}

// Accept asks the server to accept these configs' keys and no others. It takes effect soon after.
func (s Seaweed) Accept(keys ...bucket.Config) {
	s.t.Helper()
	s.writeKeys(keys...)
	s.must(s.process.Signal(syscall.SIGHUP))
}

func (s Seaweed) writeKeys(keys ...bucket.Config) {
	var listed []string
	for _, key := range keys {
		listed = append(listed, fmt.Sprintf(`{"accessKey": %q, "secretKey": %q}`, key.AccessKey, key.SecretKey))
	}
	s.write("keys.json", `{"identities": [{"name": "cluster", "actions": ["Admin"], "credentials": [`+strings.Join(listed, ", ")+`]}]}`)
}
