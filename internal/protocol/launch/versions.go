package launch

import (
	"errors"
	"fmt"
	"os"
	"strconv"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
)

// A host states its versions in the environment, which a node of any version can read.
const (
	// EnvProtocol is the host's rpc.Protocols.
	EnvProtocol = "SLUICE_NODE_PROTOCOL"
	// EnvFormat is the newest record.CommitFormat that both the host and its leader know.
	EnvFormat = "SLUICE_NODE_WRITES"
	// EnvConfined is set if the node has a BrokerFD, which it needs before it has read its Config.
	EnvConfined = "SLUICE_NODE_CONFINED"
)

// Environment is what a host adds to the environment of each node, given the format that its leader has stated.
func Environment(leadersFormat int) map[string]string {
	return map[string]string{EnvProtocol: rpc.Protocols(), EnvFormat: strconv.Itoa(min(leadersFormat, record.CommitFormat))}
}

// CheckEnvironment fails unless a host that this build can work with started the process. A node must
// call it before it touches the store: it would write there, and be given cells, before it read anything.
func CheckEnvironment() error {
	const advice = "build it with the cluster's version of Sluice"
	switch protocol, format := os.Getenv(EnvProtocol), os.Getenv(EnvFormat); {
	case protocol == "":
		return errors.New("this program is a Sluice app: run it with `sluice deploy FLEET PROGRAM`")
	case !rpc.SharesProtocol(protocol):
		return fmt.Errorf("the supervisor speaks protocol %s and this program protocol %s: %s", protocol, rpc.Protocols(), advice)
	case format != strconv.Itoa(record.CommitFormat):
		return fmt.Errorf("the cluster stores format %s and this program format %d: upgrade every controller and supervisor first, or %s", format, record.CommitFormat, advice)
	}
	return nil
}
