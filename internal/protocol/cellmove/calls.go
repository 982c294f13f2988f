package cellmove

import (
	"context"
	"encoding/json"
	"io"
	"net/url"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/cellops"
)

// The paths on a node's port. Each call is safe to repeat. A node of protocol 7 keeps no Sign, and so has other paths for orders and copies.
const (
	// OrderPath takes a Call, and gives a State.
	OrderPath = "/cells/move/step"
	// SendPath takes a Call with only a Move, and gives the file of the cell that is Leaving by that.
	SendPath = "/cells/move/send"
	// TakePath has such a file as its body, and a Delivery in its query.
	TakePath = "/cells/move/take-copy"
	// MailPath takes the name of any cell, and gives that of one of the node's in which letters wait for it, or none.
	MailPath = "/cells/move/mail"
)

// Call is an order for one cell.
type Call struct {
	Cell string `json:"cell"`
	Order
}

// Delivery says where a copy goes.
type Delivery struct {
	Cell string `json:"cell"`
	Copy
}

// Query is for ParseDelivery.
func (d Delivery) Query() url.Values {
	text, _ := json.Marshal(d) // It cannot fail for this type.
	return url.Values{"delivery": {string(text)}}
}

// ParseDelivery returns one that names no cell if the query is malformed.
func ParseDelivery(query url.Values) (d Delivery) {
	if json.Unmarshal([]byte(query.Get("delivery")), &d) != nil {
		return Delivery{}
	}
	return d
}

// Deliver gives a copy to the holder of its cell.
func Deliver(ctx context.Context, n cellops.Node, d Delivery, file io.Reader) error {
	answer, err := n.Client.Stream(ctx, n.Addr, TakePath+"?"+d.Query().Encode(), file)
	if err != nil {
		return err
	}
	return answer.Close()
}

// Fetch returns the file of a cell that is Leaving.
func Fetch(ctx context.Context, n cellops.Node, c Call) (io.ReadCloser, error) {
	return rpc.Open(ctx, n.Client, n.Addr, SendPath, c)
}
