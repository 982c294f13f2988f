package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/spf13/cobra"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/bundler"
	"sluice.dev/sluice/internal/cli/scaffold"
	"sluice.dev/sluice/internal/protocol/fleet"
)

const nextSteps = `Made the app %[1]s in %[2]s. From there:

  %[3]s
  sluice up        # and leave it running
  sluice apply -f fleet.yaml
  sluice deploy %[1]s . --wait
  curl -X POST http://%[1]s.localhost:8080/alice/count
`

// language says how init writes an app, or only its library, and what it says to do next.
type language struct {
	app                      func(dir, name string) error
	library                  func(dir string) error
	firstSteps, afterLibrary string
}

var languages = map[string]language{
	"go": {
		app:          func(dir, name string) error { return scaffold.App(sluice.Source(), dir, name) },
		library:      func(dir string) error { return scaffold.Library(sluice.Source(), dir) },
		firstSteps:   "go test ./...",
		afterLibrary: "Wrote the library to %s/" + scaffold.LibraryDir + ", and go.mod points there. Run `go mod tidy` next.\n",
	},
	"typescript": {
		app:          scaffold.TypeScriptApp,
		library:      scaffold.TypeScriptLibrary,
		firstSteps:   "npm install\n  npm test",
		afterLibrary: "Wrote the package to %s/" + scaffold.ArchiveFile + ". Run `npm install ./" + scaffold.ArchiveFile + "` next.\n",
	},
}

func initCommand(g *globals) *cobra.Command {
	var name, langName string
	var libraryOnly bool
	cmd := &cobra.Command{
		Use: "init [DIR]", Short: "Make a small working app", Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			dir, err := filepath.Abs(append(args, ".")[0])
			if err != nil {
				return err
			}
			if !cmd.Flags().Changed("lang") && libraryOnly && bundler.IsApp(dir) {
				langName = "typescript"
			}
			lang, known := languages[langName]
			if !known {
				return badInput("--lang must be go or typescript, not %q", langName)
			}
			var done string
			if libraryOnly {
				err = lang.library(dir)
				done = fmt.Sprintf(lang.afterLibrary, dir)
			} else {
				name = cmp.Or(name, filepath.Base(dir))
				if err := fleet.CheckName(name); err != nil {
					return badInput("%w; choose one with --name", err)
				}
				err = lang.app(dir, name)
				done = fmt.Sprintf(nextSteps, name, dir, lang.firstSteps)
			}
			if errors.Is(err, fs.ErrExist) || errors.Is(err, scaffold.ErrNoModule) {
				return badInput("%w; nothing was written", err)
			} else if err != nil {
				return err
			}
			return report(cmd, g, map[string]string{"dir": dir}, func(w io.Writer) { fmt.Fprint(w, done) })
		},
	}
	cmd.Flags().StringVar(&name, "name", "", "the fleet's `name` (default: that of DIR)")
	cmd.Flags().StringVar(&langName, "lang", "go", "the app's `language`: go or typescript")
	cmd.Flags().BoolVar(&libraryOnly, "library", false, "only write this version's library into an existing app")
	return cmd
}
