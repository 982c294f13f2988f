package cli

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/cli/dotenv"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// maxDotenvBytes leaves room for comments and for UTF-16. The fleet has its own limit on the values.
const maxDotenvBytes = 4 * fleet.MaxEnvBytes

func readDotenv(cmd *cobra.Command, path string, check func(name, value string) string) (map[string]string, error) {
	data, err := readInput(cmd, path, maxDotenvBytes)
	if err != nil {
		return nil, err
	}
	values, err := dotenv.Parse(data, check)
	if err != nil {
		return nil, badInput("%s: %w", path, err)
	}
	return values, nil
}

// secretProblem refuses an empty secret, as `secret set` does. A script's unset variable would otherwise wipe a key.
func secretProblem(name, value string) string {
	return cmp.Or(fleet.SettingProblem(name, value), textIf(value == "", "a secret cannot be empty: give it a value, or leave the line out"))
}

// importing returns the parser of an `import` command's arguments.
func importing(check func(name, value string) string) func(session, []string) (fleet.Edit, error) {
	return func(s session, args []string) (fleet.Edit, error) {
		set, err := readDotenv(s.cmd, args[0], check)
		return fleet.Edit{Set: set}, err
	}
}

// envFiles is the flags by which a deploy brings settings and secrets.
type envFiles struct{ env, secrets string }

func (f *envFiles) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.env, "env-file", "", "a dotenv `file` of settings to add or change in the same release")
	cmd.Flags().StringVar(&f.secrets, "secrets-file", "", "a dotenv `file` of secrets to add or change in the same release")
}

// read tries an empty path too, such as a script's unset variable gives, and so fails.
func (f *envFiles) read(cmd *cobra.Command) (a fleet.Alongside, err error) {
	if f.env == "-" && f.secrets == "-" {
		return a, badInput("only one of --env-file and --secrets-file can be standard input")
	}
	if cmd.Flags().Changed("env-file") {
		a.Env, err = readDotenv(cmd, f.env, fleet.SettingProblem)
	}
	if err == nil && cmd.Flags().Changed("secrets-file") {
		a.Secrets, err = readDotenv(cmd, f.secrets, secretProblem)
	}
	return a, err
}

// keyContent stands for settings and secrets under a --key. Viewers see a hash of that, so it is keyed with the caller's token.
func (s session) keyContent(a fleet.Alongside) []any {
	if len(a.Names()) == 0 {
		return nil
	}
	mac := hmac.New(sha256.New, []byte(s.cluster.Credentials.Token))
	fmt.Fprintf(mac, "%q", a.Secrets)
	return []any{a.Env, mac.Sum(nil)}
}
