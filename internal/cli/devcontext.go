package cli

import "os"

// devDir keeps the cluster of `sluice dev` apart from that of `sluice up`, since its fleet has no gate.
const devDir = ".sluice/dev"

// localContext is the context file of the cluster that was last started in this folder.
func localContext() string {
	const usual, ofDev = ".sluice/context.json", devDir + "/context.json"
	developed, err := os.Stat(ofDev)
	if err != nil {
		return usual
	}
	if other, err := os.Stat(usual); err == nil && other.ModTime().After(developed.ModTime()) {
		return usual
	}
	return ofDev
}
