// Package guests starts the processes that run a bundle's code. A node cannot start them itself, since a confined one may start
// no process. It asks its supervisor, and gets each as a launch.Guest.
//
// A guest has its node's settings and secrets, but none of its descriptors, and so not its keys to the store. It is confined as its node is.
package guests

import (
	"cmp"
	"crypto/sha256"
	_ "embed"
	"fmt"
	"os"
	"path/filepath"

	"sluice.dev/sluice/internal/protocol/bundle"
	"sluice.dev/sluice/internal/protocol/launch"
)

//go:embed unpool.cjs
var unpoolScript []byte

// Program is a bundle that is ready to run on this host.
type Program struct {
	// NodeJS is an executable, and Flags come before the script.
	NodeJS string   `json:"nodejs"`
	Flags  []string `json:"flags"`
	// Dir is within the node's own, and goes with it.
	Dir string `json:"dir"`
	// Files, if set, is the folder that has the script and the files beside it. All the program's nodes on the host share it.
	Files string `json:"files,omitempty"`
	// Digest is the script's SHA-256.
	Digest string `json:"digest"`
}

func (p *Program) codeDir() string { return filepath.Join(p.Dir, "code") }
func (p *Program) workDir() string { return filepath.Join(p.Dir, "work") }

func (p *Program) script() string { return filepath.Join(cmp.Or(p.Files, p.codeDir()), bundle.Script) }

// digest is that of the script as the disk has it now.
func (p *Program) digest() (string, error) {
	script, err := os.ReadFile(p.script())
	return fmt.Sprintf("%x", sha256.Sum256(script)), err
}

// Prepare unpacks the program at path into a node's directory, and chooses its Node.js. It returns nil for a program that is no bundle.
// The caller has called bundle.PlaceFiles.
func Prepare(path, nodeDir string, limits launch.Limits) (*Program, error) {
	if !bundle.Is(path) {
		return nil, nil
	}
	p := &Program{
		Dir: filepath.Join(nodeDir, "guests"),
		Flags: []string{
			"--enable-source-maps", fmt.Sprint("--max-old-space-size=", max(limits.MemoryBytes/2>>20, 32)), "--max-semi-space-size=8",
			"--zero-fill-buffers", // Freed memory has other cells' data.
			"--expose-gc",         // By a collection, a guest finds the events that can never end.
		},
	}
	manifest, err := bundle.Unpack(path, p.codeDir())
	if err != nil {
		return nil, err
	}
	if manifest.HasFiles() {
		p.Files = bundle.FilesDir(path)
	}
	unpool := filepath.Join(p.codeDir(), "unpool.cjs")
	if err := os.WriteFile(unpool, unpoolScript, 0o400); err != nil {
		return nil, err
	}
	p.Flags = append(p.Flags, "--require", unpool)
	if p.NodeJS, err = findNodeJS(manifest, os.Getenv("PATH")); err != nil {
		return nil, err
	}
	if p.Digest, err = p.digest(); err != nil {
		return nil, err
	}
	return p, os.Mkdir(p.workDir(), 0o700)
}

// Inspect has guests wait for a debugger at addr. It returns the variable by which they withhold calls once they are marked as sealed.
func (p *Program) Inspect(addr string) (variable string) {
	p.Flags = append(p.Flags, "--inspect-brk="+addr)
	return "SLUICE_SEAL_MARK=" + p.sealMark()
}
