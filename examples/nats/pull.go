package main

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

// A pull asks for at most so many messages.
const pullMessages = 500

// puller gets a consumer's messages. The iterator of package jetstream would take a message that has a header named
// Status and no payload for a notice from the server, and drop it. Only the lack of a reply subject marks such a notice.
type puller struct {
	conn           *nats.Conn
	subject, inbox string
	arrived        chan *nats.Msg
	closed         chan nats.Status
	pulls          int
	left           int // how many messages the latest pull may still bring
}

func newPuller(conn *nats.Conn, consumer *jetstream.ConsumerInfo) (*puller, error) {
	p := &puller{
		conn: conn, subject: fmt.Sprintf("$JS.API.CONSUMER.MSG.NEXT.%s.%s", consumer.Stream, consumer.Name), inbox: conn.NewInbox(),
		arrived: make(chan *nats.Msg, 4*pullMessages), closed: conn.StatusChanged(nats.CLOSED),
	}
	_, err := conn.ChanSubscribe(p.inbox+".*", p.arrived)
	return p, err
}

func (p *puller) latestPull() string { return fmt.Sprint(p.inbox, ".", p.pulls) }

func (p *puller) receive(ctx context.Context) (*nats.Msg, error) {
	for {
		if p.left == 0 {
			p.pulls, p.left = p.pulls+1, pullMessages
			request := fmt.Appendf(nil, `{"batch": %d, "max_bytes": %d, "expires": %d}`, pullMessages, 2*p.conn.MaxPayload(), patience)
			if err := p.conn.PublishRequest(p.subject, p.latestPull(), request); err != nil {
				return nil, err
			}
		}
		select {
		case <-ctx.Done():
			p.left = 0 // the server may have forgotten the pull
			return nil, ctx.Err()
		case <-p.closed:
			return nil, nats.ErrConnectionClosed
		case msg := <-p.arrived:
			if msg.Reply != "" {
				p.left--
				return msg, nil
			}
			switch why := msg.Header.Get("Description"); strings.ToLower(why) {
			case "request timeout", "batch completed", "message size exceeds maxbytes":
			default:
				return nil, fmt.Errorf("NATS has refused a pull with the status %s %s", msg.Header.Get("Status"), why)
			}
			if msg.Subject == p.latestPull() {
				p.left = 0
			}
		}
	}
}

type message struct {
	Time time.Time
	Data []byte
}

// storedMessage asks the stream's leader. Stream.GetMsg may use a direct get instead, which a replica that is behind can answer, and
// which takes the message's own headers for the server's. A republished message would then have the other stream's time.
func storedMessage(ctx context.Context, conn *nats.Conn, stream string, number uint64) (message, error) {
	reply, err := conn.RequestWithContext(ctx, "$JS.API.STREAM.MSG.GET."+stream, fmt.Appendf(nil, `{"seq": %d}`, number))
	if err != nil {
		return message{}, err
	}
	var answer struct {
		Message message
		Error   *jetstream.APIError
	}
	switch err := json.Unmarshal(reply.Data, &answer); {
	case err != nil || answer.Error == nil:
		return answer.Message, err
	case answer.Error.ErrorCode == jetstream.JSErrCodeMessageNotFound:
		return message{}, jetstream.ErrMsgNotFound
	}
	return message{}, answer.Error
}
