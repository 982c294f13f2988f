package main

import (
	"debug/elf"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

const (
	authorities = "/etc/ssl/certs/ca-certificates.crt"
	timeZones   = "/usr/share/zoneinfo"
	dataDir     = "/var/lib/sluice"
)

// systemFiles has what apps expect of a host: the C library, which Go links by default, the public authorities and the time zones.
func systemFiles() (files, error) {
	system, err := cLibrary()
	if err != nil {
		return nil, err
	}
	maps.Copy(system, files{
		"/etc/passwd":        {text: "sluice:x:" + user + "::" + dataDir + ":/sbin/nologin\n", mode: 0o644},
		"/etc/nsswitch.conf": {text: "hosts: files dns\n", mode: 0o644},
		authorities:          {source: authorities, mode: 0o644},
		"/tmp/":              {mode: 0o1777},
		dataDir + "/":        {mode: 0o1777},
	})
	err = filepath.WalkDir(timeZones, func(path string, _ fs.DirEntry, err error) error {
		if target, _ := os.Stat(path); target != nil && target.Mode().IsRegular() && filepath.Base(path) != "localtime" {
			system[path] = file{source: path, mode: 0o644}
		}
		return err
	})
	if _, lacking := os.Stat(authorities); err != nil || lacking != nil {
		return nil, fmt.Errorf("the image needs this machine's packages tzdata and ca-certificates: %w", errors.Join(err, lacking))
	}
	return system, nil
}

// cLibrary has the parts of this machine's glibc that a Go program may be linked with.
func cLibrary() (files, error) {
	paths, err := librariesOf("/bin/sh")
	if err != nil {
		return nil, err
	}
	found := files{}
	for _, path := range paths {
		switch dir, name := filepath.Split(path); {
		case strings.HasPrefix(name, "ld-linux"):
			found[path] = file{source: path, mode: 0o755}
		case name == "libc.so.6":
			for _, part := range []string{name, "libm.so.6", "libdl.so.2", "libpthread.so.0", "libresolv.so.2", "librt.so.1"} {
				found[dir+part] = file{source: dir + part, mode: 0o755}
			}
		}
	}
	if len(found) == 0 {
		return nil, errors.New("this machine has no glibc: build the image on Debian or Ubuntu")
	}
	return found, nil
}

// programFiles has a program under a name, and its libraries. Those that it finds by way of its own folder move with it.
func programFiles(name, program string) (files, error) {
	paths, err := librariesOf(program)
	found := files{binDir + "/" + name: {source: program, mode: 0o755}}
	for _, path := range paths {
		place := path
		if relative, own := strings.CutPrefix(path, filepath.Dir(program)+"/"); own {
			place = binDir + "/" + relative
		}
		found[filepath.Clean(place)] = file{source: path, mode: 0o755}
	}
	return found, err
}

var libraryPath = regexp.MustCompile(`(?m)^\s*(?:\S+ => )?(/.*) \(0x[0-9a-f]+\)$`)

// librariesOf returns the paths of all that a program loads, as its loader spells them.
func librariesOf(program string) (paths []string, _ error) {
	parsed, err := elf.Open(program)
	if err != nil {
		return nil, fmt.Errorf("%s is not a Linux executable: %w", program, err)
	}
	defer parsed.Close()
	if !slices.ContainsFunc(parsed.Progs, func(p *elf.Prog) bool { return p.Type == elf.PT_INTERP }) {
		return nil, nil
	}
	ldd := exec.Command("ldd", program)
	ldd.Env = []string{} // The container will have no LD_LIBRARY_PATH either.
	listed, err := ldd.CombinedOutput()
	if err != nil || strings.Contains(string(listed), "not found") {
		return nil, errors.Join(fmt.Errorf("cannot find the libraries of %s:\n%s", program, listed), err)
	}
	for _, match := range libraryPath.FindAllStringSubmatch(string(listed), -1) {
		paths = append(paths, match[1])
	}
	return paths, nil
}
