package bundle

import (
	"bytes"
	"cmp"
	"debug/elf"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/Masterminds/semver/v3"
)

// Addon is a package that has native code. A host must be able to load one of its builds.
type Addon struct {
	Package string     `json:"package"`
	Builds  []Platform `json:"builds"`
}

// Platform is what a build for Linux needs, or what a host's Node.js has. A build leaves out what it does not depend on.
type Platform struct {
	// CPU and Libc have npm's names, such as "arm64" and "musl".
	CPU  string `json:"cpu"`
	Libc string `json:"libc,omitempty"`
	// Glibc is a version, such as "2.28".
	Glibc string `json:"glibc,omitempty"`
	// ABI is Node.js's NODE_MODULE_VERSION. A build for Node-API has none.
	ABI int `json:"abi,omitempty"`
}

func (p Platform) String() string {
	text := strings.TrimSpace(fmt.Sprintf("%.20s %.20s %.20s", p.CPU, p.Libc, p.Glibc))
	if p.ABI != 0 {
		text += fmt.Sprint(" with Node.js ABI ", p.ABI)
	}
	return text
}

func (p Platform) runsOn(host Platform) bool {
	return p.CPU == host.CPU && cmp.Or(p.Libc, host.Libc) == host.Libc && cmp.Or(p.ABI, host.ABI) == host.ABI && !isLater(p.Glibc, host.Glibc)
}

// isLater reports whether a is a version, and b is none or an earlier one.
func isLater(a, b string) bool {
	first, err := semver.NewVersion(a)
	if err != nil {
		return false
	}
	second, err := semver.NewVersion(b)
	return err != nil || first.GreaterThan(second)
}

// Check says why a host can load none of the builds.
func (a Addon) Check(host Platform) error {
	const listed = 6
	if slices.ContainsFunc(a.Builds, func(build Platform) bool { return build.runsOn(host) }) {
		return nil
	}
	var builds []string
	for _, build := range a.Builds[:min(len(a.Builds), listed)] {
		builds = append(builds, build.String())
	}
	return fmt.Errorf("the package %.100s was built for %s, and the host has %s: install it for the host, as with `npm install --os=linux --cpu=%s --libc=%s` or on a machine like it",
		a.Package, strings.Join(builds, " and for "), host, host.CPU, host.Libc)
}

var cpuNames = map[elf.Machine]string{elf.EM_X86_64: "x64", elf.EM_AARCH64: "arm64", elf.EM_ARM: "arm", elf.EM_386: "ia32"}

// PlatformOf reads what a .node file needs, if it was built for Linux.
func PlatformOf(addon []byte) (p Platform, forLinux bool) {
	file, err := elf.NewFile(bytes.NewReader(addon))
	if err != nil || file.OSABI != elf.ELFOSABI_NONE && file.OSABI != elf.ELFOSABI_LINUX || file.Section(".note.android.ident") != nil {
		return p, false
	}
	p.CPU = cmp.Or(cpuNames[file.Machine], strings.ToLower(strings.TrimPrefix(file.Machine.String(), "EM_")))
	libraries, _ := file.ImportedLibraries() // A file that lists none needs none.
	for _, library := range libraries {
		if library == "libc.so.6" {
			p.Libc = "glibc"
		} else if library == "libc.so" || strings.HasPrefix(library, "libc.musl") {
			p.Libc = "musl"
		}
	}
	symbols, _ := file.DynamicSymbols() // Likewise.
	for _, symbol := range symbols {
		if version, found := strings.CutPrefix(symbol.Version, "GLIBC_"); found && isLater(version, p.Glibc) {
			p.Libc, p.Glibc = "glibc", version
		}
		if abi, found := strings.CutPrefix(symbol.Name, "node_register_module_v"); found {
			p.ABI, _ = strconv.Atoi(abi) // Any other name says nothing.
		}
	}
	return p, true
}
