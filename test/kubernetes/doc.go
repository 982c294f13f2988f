// Package kubernetes tests the chart against a real kube-apiserver, etcd and kube-controller-manager, and runs the
// pods that they make under runc. The tests stand in for the scheduler, the kubelet, the pods' network and Services.
package kubernetes
