package kubernetes

import (
	"slices"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"
)

// pod has the fields of a Pod that the chart's behaviour depends on.
type pod struct {
	Metadata struct{ Name, UID string }
	Spec     struct {
		TerminationGracePeriodSeconds int
		NodeSelector                  map[string]string
		SecurityContext               struct{ RunAsUser, RunAsGroup, FSGroup int }
		Containers                    []containerSpec
		Volumes                       []volume
	}
}

type containerSpec struct {
	Name string
	Args []string
	Env  []struct {
		Name, Value string
		ValueFrom   struct{ FieldRef struct{ FieldPath string } }
	}
	Ports                         []namedPort
	ReadinessProbe, LivenessProbe probe
	SecurityContext               struct{ ReadOnlyRootFilesystem, AllowPrivilegeEscalation bool }
	VolumeMounts                  []struct {
		Name, MountPath string
		ReadOnly        bool
	}
}

type namedPort struct {
	Name          string
	ContainerPort int
}

type probe struct{ HTTPGet struct{ Path, Port string } }

// volume is an emptyDir, unless it is one of the others.
type volume struct {
	Name   string
	Secret struct {
		SecretName  string
		DefaultMode uint32
	}
	PersistentVolumeClaim struct{ ClaimName string }
}

func (p pod) container() containerSpec { return p.Spec.Containers[0] }

func (p pod) port(name string) int {
	ports := p.container().Ports
	return ports[slices.IndexFunc(ports, func(port namedPort) bool { return port.Name == name })].ContainerPort
}

// placement is what a kubelet has prepared for a pod.
type placement struct {
	ip, network, hostsFile string
	image                  image
	// volumes has each one's folder.
	volumes map[string]string
}

// image is unpacked in root.
type image struct {
	root string
	v1.Config
}

type object = map[string]any

// runtimeSpec is the config.json by which runc runs the pod. The process has no capabilities.
func (p pod) runtimeSpec(at placement) object {
	c, user := p.container(), p.Spec.SecurityContext
	env, references := slices.Clone(at.image.Env), []string{}
	for _, v := range c.Env {
		value := v.Value + map[string]string{"metadata.name": p.Metadata.Name, "status.podIP": at.ip}[v.ValueFrom.FieldRef.FieldPath]
		env, references = append(env, v.Name+"="+value), append(references, "$("+v.Name+")", value)
	}
	args := slices.Clone(at.image.Entrypoint)
	for _, arg := range c.Args {
		args = append(args, strings.NewReplacer(references...).Replace(arg))
	}
	bind := func(source, destination string, readOnly bool) object {
		return object{"source": source, "destination": destination, "options": []string{"bind", map[bool]string{true: "ro", false: "rw"}[readOnly]}}
	}
	mounts := []object{
		{"destination": "/proc", "type": "proc", "source": "proc"},
		{"destination": "/dev", "type": "tmpfs", "source": "tmpfs", "options": []string{"nosuid", "mode=755"}},
		bind(at.hostsFile, "/etc/hosts", true),
	}
	for _, m := range c.VolumeMounts {
		mounts = append(mounts, bind(at.volumes[m.Name], m.MountPath, m.ReadOnly))
	}
	return object{
		"ociVersion": "1.0.2", "hostname": p.Metadata.Name, "mounts": mounts,
		"root": object{"path": at.image.root, "readonly": c.SecurityContext.ReadOnlyRootFilesystem},
		"process": object{
			"args": args, "env": env, "cwd": at.image.WorkingDir, "capabilities": object{}, "noNewPrivileges": !c.SecurityContext.AllowPrivilegeEscalation,
			"user": object{"uid": user.RunAsUser, "gid": user.RunAsGroup, "additionalGids": []int{user.FSGroup}},
		},
		"linux": object{"namespaces": []object{{"type": "pid"}, {"type": "ipc"}, {"type": "uts"}, {"type": "mount"}, {"type": "network", "path": at.network}}},
	}
}
