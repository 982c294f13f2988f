package traffic

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/coder/websocket"
)

// Linger has every cell, width of them at once, serve requests that make Sluice commit and change none of the app's data:
// a read with an Idempotency-Key, whose answer is recorded, and a socket that is opened and closed.
func (c *Client) Linger(ctx context.Context, width int) error {
	return c.sweep(ctx, width, func(ctx context.Context, cell uint32) error {
		request := fmt.Appendf(nil, "GET /%s/notes?limit=0 HTTP/1.1\r\nHost: %s\r\nIdempotency-Key: %x\r\n\r\n", c.Name(cell), c.target.Host, newWriteID())
		response, _, err := c.gateway().exchange(ctx, request, c.target.Timeout, new(time.Duration))
		if err != nil {
			return err
		} else if response.StatusCode != http.StatusOK {
			return fmt.Errorf("cell %d: a keyed read got %s", cell, response.Status)
		}
		socket, err := c.dialLive(ctx, cell, c.counts[cell].Load())
		if err != nil {
			return err
		}
		return socket.Close(websocket.StatusNormalClosure, "")
	})
}
