// Package snapshot copies a cell to a file while the cell goes on serving.
//
// [Copier.Copy] reads a snapshot. [Copier.WithCopy] is for a caller that needs the cell's turn at the end, and
// reads the cell in short turns. The [Feed] tells it of each commit that is made between two turns, and it applies those to what
// it has copied. If it misses one, as when the cell moves away and back, it starts again. Its last turn finds the copy equal to
// the cell, so the caller can then commit something that it has worked out from the copy.
//
// Exports, backups, restores of large cells and shrinking work on such copies.
package snapshot
