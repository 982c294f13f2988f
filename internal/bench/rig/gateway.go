package rig

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

// SecureGateway is a further gateway of a cluster on this machine, which serves HTTPS.
type SecureGateway struct {
	*role
	Addr string
	// Certificate is what its clients must trust, in PEM.
	Certificate string
}

// StartSecureGateway returns once the cluster lists a gateway whose certificate has the host names. The caller must Stop it.
func (c *Cluster) StartSecureGateway(ctx context.Context, hostNames ...string) (*SecureGateway, error) {
	const name = "gateway-https"
	certificate, key, err := selfSigned(hostNames)
	if err != nil {
		return nil, err
	}
	addr, err := ReserveAddress()
	certificateFile, keyFile := filepath.Join(c.Dir, name+".crt"), filepath.Join(c.Dir, name+".key")
	if err := errors.Join(err, os.WriteFile(certificateFile, certificate, 0o600), os.WriteFile(keyFile, key, 0o600)); err != nil {
		return nil, err
	}
	command := exec.Command(c.Sluice, "gateway", "--name", name, "--cluster", filepath.Join(c.Dir, "cluster.json"),
		"--listen", addr, "--peer-listen", "127.0.0.1:0", "--tls-cert", certificateFile, "--tls-key", keyFile)
	started, err := startRole(ctx, command, filepath.Join(c.Dir, "logs", name+".log"), syscall.SIGINT, func(ctx context.Context) error {
		listed, err := c.Processes(ctx)
		if err == nil && !slices.ContainsFunc(listed, func(p Process) bool { return p.PID == command.Process.Pid }) {
			return errors.New("it has not joined the cluster")
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return &SecureGateway{started, addr, string(certificate)}, nil
}

// selfSigned returns a certificate and its key, in PEM.
func selfSigned(hostNames []string) (certificate, key []byte, _ error) {
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	template := &x509.Certificate{DNSNames: hostNames, NotAfter: time.Now().AddDate(1, 0, 0)}
	if certificate, err = x509.CreateCertificate(rand.Reader, template, template, private.Public(), private); err != nil {
		return nil, nil, err
	}
	if key, err = x509.MarshalPKCS8PrivateKey(private); err != nil {
		return nil, nil, err
	}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), nil
}
