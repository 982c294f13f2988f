// Package operator carries out what operators ask about single cells: to list, inspect, query, change, delete, export, import or move them.
//
// A command takes its cell's turn as a request does, and its answer waits for the proof. A query or a statement is stopped before the
// requests behind it would be refused. An export works on a copy, and an import is checked and migrated on disk, so that
// neither keeps requests waiting. A query or an export of the past takes no turn at all.
//
// A command that writes carries a key, and records a receipt under it in the same commit. So [Commands] can be asked again, on any node.
package operator
