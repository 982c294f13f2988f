package role

import (
	"os"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/gateway/certs"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/selfsigned"
)

func TestOneDomainsBadCertificateKeepsNoGatewayFromStarting(t *testing.T) {
	dir := t.TempDir()
	start := func(main certs.Pair) error {
		_, err := Gateway{Certificate: main, CertDir: dir}.tls(&process{Group: new(errgroup.Group), ctx: t.Context(), store: record.Store{Clock: clock.System()}})
		return err
	}
	selfsigned.Write(dir+"/keyless", time.Hour, "a.test")
	testkit.Must(0, os.Remove(dir+"/keyless.key"))
	if start(certs.Pair{}) == nil {
		t.Error("it starts with no certificate")
	}
	selfsigned.Write(dir+"/sound", time.Hour, "b.test")
	if err := start(certs.Pair{}); err != nil {
		t.Error(err)
	}
	if start(certs.Pair{CertFile: dir + "/keyless.crt", KeyFile: dir + "/sound.key"}) == nil {
		t.Error("it starts without the cluster's own certificate")
	}
	own := t.TempDir() + "/own"
	selfsigned.Write(own, time.Hour, "c.test")
	testkit.Must(0, os.RemoveAll(dir))
	if err := start(certs.Pair{CertFile: own + ".crt", KeyFile: own + ".key"}); err != nil {
		t.Errorf("without the folder: %v", err)
	}
}
