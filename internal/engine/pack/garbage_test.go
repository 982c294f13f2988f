package pack

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"sluice.dev/sluice/internal/engine/patch"
)

func BenchmarkEncodeABlockOfNoise(b *testing.B) {
	data := make([]byte, BlockSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It never fails.
	b.ReportAllocs()
	for b.Loop() {
		runtime.KeepAlive(encodeBlock([]patch.Extent{{Data: data}}))
	}
}
