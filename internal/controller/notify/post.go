package notify

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"sluice.dev/sluice/internal/protocol/feed"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// Message is a notice as it is sent in the format json.
type Message struct {
	// ID is the same in each try, and in no other message.
	ID    string `json:"id"`
	Fleet string `json:"fleet"`
	fleet.Notice
}

// MessageOf addresses one of a fleet's notices.
func MessageOf(f fleet.Fleet, n fleet.Notice) Message {
	return Message{fmt.Sprintf("%s-%d", f.ID, n.Seq), f.Name, n}
}

// slackEscapes are all that Slack asks for. Without them, a deploy's message could call a channel, or disguise a link.
var slackEscapes = strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;")

func (m Message) body(format string) ([]byte, error) {
	if format != fleet.SlackFormat {
		return json.Marshal(m)
	}
	text := m.Fleet + ": " + m.Message
	if !strings.HasSuffix(text, m.Suffix()) {
		text += m.Suffix()
	}
	return json.Marshal(map[string]any{"text": slackEscapes.Replace(text), "mrkdwn": false, "unfurl_links": false})
}

// Post makes one try, which it signs if there is a secret. It follows no redirect, and its error does not quote the URL.
func Post(ctx context.Context, via http.RoundTripper, to fleet.Receiver, m Message, secret string, now time.Time) error {
	body, err := m.body(to.Format)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, to.URL, bytes.NewReader(body))
	if err != nil {
		return errors.New("its URL is not valid")
	}
	request.Header.Set("Content-Type", "application/json")
	if request.Header.Set(feed.FleetHeader, m.Fleet); secret != "" {
		feed.SignAs(request.Header, m.ID, secret, body, now)
	}
	response, err := via.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("it answered %d", response.StatusCode)
	}
	return nil
}
