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
func Secrets() []string { return secretsOf(os.Getenv) }

// SecretsIn returns the values of the secrets in a node's environment.
func SecretsIn(env map[string]string) []string {
	return secretsOf(func(name string) string { return env[name] })
}

func secretsOf(variable func(name string) string) (values []string) {
	for name := range strings.FieldsSeq(variable(envSecrets)) {
		values = append(values, variable(name))
	}
	return values
}
