// Package command has what the commands of operators and controllers share.
//
// [Operate] and [Examine] run a command's job in its cell. Even the job's refusal waits for the proof, since it may tell what the cell holds.
// [ForOperator] and [AboutPast] turn errors into the statuses by which a caller knows whether to try again, and where.
package command
