// Package bulk does the same to many cells of one range, for `fleet query`, `fleet mail` and `fleet import`.
//
// Each call answers with a cellops.Page, once all that the page tells of is saved. The node remembers nothing between calls, so the next
// may go to the range's next holder, or to one of its halves.
//
// A query reads images of the cells, with one proof for the whole page. A letter or a file takes effect in a transaction that also
// gives the cell a cellops.Mark, by which a repeat passes the cell over.
package bulk
