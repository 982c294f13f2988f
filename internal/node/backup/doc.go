// Package backup has a node's part in taking a backup, and in putting one back.
//
// A [Server] streams a range's cells one at a time, each as of one commit, and leaves out the chunks that the backup has already. It
// also says what each cell has sent and had by mail, so that the backup can check that no letter arrived while it was read.
//
// [Server.PutBack] makes a cell what a backup has of it, mail included. A key makes that safe to repeat.
package backup
