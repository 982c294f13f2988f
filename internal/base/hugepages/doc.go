// Package hugepages has Linux merge Go's heap into pages of 2 MiB.
//
// Between two requests of a lightly loaded process, the processor forgets where its pages are. Finding each again is slow in a
// virtual machine, and larger pages are fewer. Only memory that is in use is merged, so a process grows very little.
// journal/cost-of-a-node.md has the figures.
package hugepages
