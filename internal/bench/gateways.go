package bench

import (
	"context"
	"errors"
	"fmt"
	"net/url"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/traffic"
)

// parseGateways returns the addresses in the URLs of a context file, and whether they are for HTTPS.
func parseGateways(urls []string) (addrs []string, secure bool, _ error) {
	if len(urls) == 0 {
		return nil, false, errors.New("it names no gateways")
	}
	for i, gateway := range urls {
		parsed, err := url.Parse(gateway)
		if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Port() == "" {
			return nil, false, fmt.Errorf("gateways must be of the form http://host:port or https://host:port, not %q", gateway)
		}
		if i > 0 && secure != (parsed.Scheme == "https") {
			return nil, false, errors.New("either all gateways or none must use HTTPS")
		}
		addrs, secure = append(addrs, parsed.Host), parsed.Scheme == "https"
	}
	return addrs, secure, nil
}

// useGateways sends the traffic to the gateways that a context file names.
func (s *session) useGateways(urls []string) error {
	addrs, secure, err := parseGateways(urls)
	if err != nil {
		return err
	}
	if !secure && (s.HTTPS || s.HTTP2 || s.GatewayRoots != "") {
		return errors.New("its gateways do not use HTTPS: give --https=false, and no --gateway-ca or --http2")
	}
	s.gateways, s.HTTPS = addrs, secure
	if secure {
		s.https = &traffic.HTTPS{Roots: s.GatewayRoots}
	}
	return nil
}

// startSecureGateway gives the traffic of a workload with HTTPS a gateway of its own, since that of `sluice up` has no certificate.
func (s *session) startSecureGateway(ctx context.Context, local *rig.Cluster) (stop func() error, _ error) {
	if s.HTTP2 && !s.HTTPS {
		return nil, errors.New("--http2 needs --https")
	} else if !s.HTTPS {
		return func() error { return nil }, nil
	}
	gateway, err := local.StartSecureGateway(ctx, "*.localhost", rig.Host("*."+s.Fleet))
	if err != nil {
		return nil, err
	}
	s.gateways, s.https = []string{gateway.Addr}, &traffic.HTTPS{Roots: gateway.Certificate}
	return gateway.Stop, nil
}
