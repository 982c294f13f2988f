# Kubernetes without a registry or a cluster

## The problem

There was no image and no chart. Through a standby, the command said that no controller leads, so a Service or a port-forward worked half of the time.

## A standby forwards

A Service that selects only the leader would need Sluice to label its own pod, or standbys to be unready, which stalls their updates. Neither helps a tunnel when the leader changes. So a standby passes each call on, with the caller's own token.

The trap is a forwarded call that breaks off. A 503 would tell the client that the attempt is over, though the leader may still carry it out. The standby cuts the connection instead, and the client
treats the outcome as unknown, as it does without a standby.

## The image

A base image needs a registry, and none could be reached to test with. The image is made from the building machine's files with go-containerregistry.

The first plan was a static `sluice` and nothing else. But `sluice deploy` builds apps as Go does by default, linked with glibc, so the image has that too. For Node.js it has what the loader lists.
conda-forge's build finds its libraries by way of its own folder, so those move with it.

## The test

`helm template` would check only spelling. A real API server with its controller manager also makes the pods, applies the Restricted standard to them, and enforces the budgets. A kubelet would need
a container runtime and its images, so the test turns each of those pods into a bundle for runc. The arguments, user, mounts, probes and grace periods that run are the chart's own.

In its first whole run, two supervisors and a controller were replaced and a release rolled out, and all 734 requests succeeded. What the test stands in for is listed in the manual.

Supervisors are a StatefulSet, though their disks are only caches. A host that dies without draining stays listed for a day, and under a Deployment each such pod would add a name.
