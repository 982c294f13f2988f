// Package nodetest starts whole nodes on real engines, for the tests of a node's parts.
//
// In a [World] the test stands in for the gateway and the controller, and the nodes call each other inside the process. So it can run on
// the fake clock of testing/synctest. In a [Theatre] the nodes call each other over HTTP, as a rehearsal needs.
//
// The rest is small apps, and steps that the tests of several packages share. Those tests import it with a dot.
package nodetest
