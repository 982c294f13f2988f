package launch

import (
	"os"
	"strings"
)

// envSecrets has the names of the variables that hold secrets, with spaces between them.
const envSecrets = "SLUICE_NODE_SECRETS"

// MarkSecrets notes in a node's environment which of its variables are secrets.
func MarkSecrets(env map[string]string, names []string) { env[envSecrets] = strings.Join(names, " ") }

// Secrets returns the values of this process's secrets.
func Secrets() (values []string) {
	for name := range strings.FieldsSeq(os.Getenv(envSecrets)) {
		values = append(values, os.Getenv(name))
	}
	return values
}
