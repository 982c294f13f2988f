package up

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"

	"sluice.dev/sluice/internal/cli/role"
	"sluice.dev/sluice/internal/protocol/cluster"
)

// kind is a role as the keeper sees it.
type kind struct {
	command, stem string
	// stop ends a process of this kind, with all that it runs. If the keeper dies the
	// process is sent orphaned instead, to be out of the next keeper's way at once.
	stop, orphaned syscall.Signal
}

var (
	stores      = kind{"store", "store", syscall.SIGTERM, syscall.SIGKILL}
	controllers = kind{"controller", "controller", syscall.SIGTERM, syscall.SIGKILL}
	gateways    = kind{"gateway", "gateway", syscall.SIGINT, syscall.SIGKILL}
	hosts       = kind{"supervisor", "host", role.StopHost, role.StopHost}
)

const controllerCount = 2

// member is a process to keep running.
type member struct {
	kind           kind
	name, dir, log string
	args           []string
	// sockets stay open here between its lives, so that nothing else takes their ports.
	sockets []*os.File
}

// settings are what a directory's cluster keeps from one run to the next, besides its cluster file.
type settings struct {
	// Fixed spells out the flags that cannot change.
	Fixed string `json:"fixed"`
	// Addrs has each socket's last address, which copies of the context file may name.
	Addrs map[string]string `json:"addrs"`
}

// layout is a cluster whose ports are taken and whose files are written.
type layout struct {
	dir      string
	config   cluster.Config
	settings settings
	context  cluster.Context
	members  []*member
}

func (l *layout) configFile() string   { return filepath.Join(l.dir, "cluster.json") }
func (l *layout) settingsFile() string { return filepath.Join(l.dir, "up.json") }

func lay(o Options) (*layout, error) {
	l := &layout{dir: o.Dir}
	if err := l.load(o); err != nil {
		return nil, err
	}
	err := l.place(o)
	if err == nil {
		err = errors.Join(cluster.WriteFile(l.configFile(), l.config), cluster.WriteFile(l.settingsFile(), l.settings))
	}
	if err != nil {
		l.close()
		return nil, err
	}
	return l, nil
}

// load reads the directory's cluster, or makes a new one.
func (l *layout) load(o Options) (err error) {
	fixed := fmt.Sprintf("--tls=%t --stores=%d", o.TLS, o.Stores)
	if len(o.S3.Endpoints) > 0 {
		fixed = fmt.Sprintf("--tls=%t --s3-bucket=%s --s3-prefix=%s", o.TLS, o.S3.Bucket, o.S3.Prefix)
	}
	if o.S3.Service != "" {
		fixed = fmt.Sprintf("--tls=%t and %s/%s on %s", o.TLS, o.S3.Bucket, o.S3.Prefix, o.S3.Service)
	}
	switch l.settings, err = cluster.ReadFile[settings](l.settingsFile()); {
	case errors.Is(err, fs.ErrNotExist):
		if _, err := os.Stat(l.configFile()); err == nil {
			return fmt.Errorf("%w: %s is not one that `sluice up` wrote", ErrMismatch, l.configFile())
		}
		l.config, l.settings = cluster.New(o.S3, o.Domain, o.TLS), settings{fixed, map[string]string{}}
		l.config.PreviewDomain = o.PreviewDomain
		return nil
	case err != nil:
		return err
	case l.settings.Fixed != fixed:
		return fmt.Errorf("%w: %s", ErrMismatch, l.settings.Fixed)
	}
	l.config, err = cluster.ReadConfig(l.configFile())
	if l.config.Domain, l.config.PreviewDomain = o.Domain, o.PreviewDomain; len(o.S3.Endpoints) > 0 {
		o.S3.STS.SessionSeconds = l.config.Store.STS.SessionSeconds // It has no flag.
		l.config.Store = o.S3
	}
	return err
}

func (l *layout) place(o Options) error {
	const loopback = "127.0.0.1:0"
	var errs []error
	listen := func(m *member, flag, addr string) string {
		bound, err := l.listen(m, flag, addr)
		errs = append(errs, err)
		return bound
	}
	var admin, urls []string
	publicHost, _, _ := net.SplitHostPort(o.Listen) // Listening reports a bad address.
	for i, addr := 1, o.Listen; i <= o.Gateways; i, addr = i+1, net.JoinHostPort(publicHost, "0") {
		m := l.add(gateways, i)
		urls = append(urls, "http://"+listen(m, "--listen", addr))
		listen(m, "--peer-listen", loopback)
	}
	if len(o.S3.Endpoints) == 0 {
		l.config.Store.Endpoints = nil
		for i := 1; i <= o.Stores; i++ {
			m := l.add(stores, i, "--latency", o.StoreLatency.String(), "--long-tail="+strconv.FormatBool(o.StoreLongTail),
				"--s3-like="+strconv.FormatBool(o.StoreS3Like))
			l.config.Store.Endpoints = append(l.config.Store.Endpoints, l.config.StoreURL(listen(m, "--listen", loopback)))
		}
	}
	for i := 1; i <= controllerCount; i++ {
		m := l.add(controllers, i)
		listen(m, "--listen", loopback)
		admin = append(admin, listen(m, "--admin-listen", loopback))
	}
	for i := 1; i <= o.Hosts; i++ {
		args := []string{"--node-ports", "0"}
		if o.Zones > 1 {
			args = append(args, "--zone", fmt.Sprint("zone-", (i-1)%o.Zones+1))
		}
		listen(l.add(hosts, i, args...), "--listen", loopback)
	}
	l.context = l.config.Context(admin, urls)
	l.context.Store = l.config.Store
	return errors.Join(errs...)
}

func (l *layout) add(k kind, number int, args ...string) *member {
	name := fmt.Sprintf("%s-%d", k.stem, number)
	m := &member{kind: k, name: name, dir: filepath.Join(l.dir, name), log: filepath.Join(l.dir, "logs", name+".log")}
	m.args = append([]string{k.command, "--name", name, "--cluster", l.configFile()}, args...)
	if k != gateways {
		m.args = append(m.args, "--dir", m.dir)
	}
	l.members = append(l.members, m)
	return m
}

// listen gives m a socket, and returns the address to call it on. For port 0 it prefers the last run's port.
func (l *layout) listen(m *member, flag, addr string) (string, error) {
	key := m.name + " " + flag
	choices := []string{addr}
	if host, port, _ := net.SplitHostPort(addr); port == "0" {
		if _, last, err := net.SplitHostPort(l.settings.Addrs[key]); err == nil {
			choices = []string{net.JoinHostPort(host, last), addr}
		}
	}
	var listener net.Listener
	var err error
	for _, choice := range choices {
		if listener, err = net.Listen("tcp", choice); err == nil {
			break
		}
	}
	if err != nil {
		return "", err
	}
	defer listener.Close()
	socket, err := listener.(*net.TCPListener).File()
	if err != nil {
		return "", err
	}
	m.args = append(m.args, flag, "fd:"+strconv.Itoa(firstInherited+len(m.sockets)))
	m.sockets = append(m.sockets, socket)
	bound := *listener.Addr().(*net.TCPAddr)
	if bound.IP.IsUnspecified() {
		bound.IP = net.IPv4(127, 0, 0, 1)
	}
	l.settings.Addrs[key] = bound.String()
	return bound.String(), nil
}

func (l *layout) of(kinds ...kind) []*member {
	return slices.DeleteFunc(slices.Clone(l.members), func(m *member) bool { return !slices.Contains(kinds, m.kind) })
}

func (l *layout) close() {
	for _, m := range l.members {
		for _, socket := range m.sockets {
			_ = socket.Close() // Nothing was written to it.
		}
	}
}
