package launch

import "os"

// EnvSealed is set for a process that only runs trials. It has no store, no credentials and no BrokerFD.
// Its ListenerFD is a Unix socket, on which its supervisor passes it calls in plain HTTP.
const EnvSealed = "SLUICE_NODE_SEALED"

// Sealed reports whether this process is one.
func Sealed() bool { return os.Getenv(EnvSealed) != "" }

// EnvInspected is set too if a person's debugger may stop the process, on their own machine. It then has no sandbox.
const EnvInspected = "SLUICE_NODE_INSPECTED"

// Inspected reports whether this process is one.
func Inspected() bool { return Sealed() && os.Getenv(EnvInspected) != "" }
