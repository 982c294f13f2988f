package owner

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"net/http"

	"sluice.dev/sluice/internal/base/codec"
	"sluice.dev/sluice/internal/base/rpc"
)

const maxBulkBytes = 64 << 20

// bulky is a message whose cells' bytes follow its JSON as they are. Parsing them inside it was a quarter of an heir's work.
type bulky interface {
	// bulk lists the fields that the JSON leaves out.
	bulk() []*[]byte
}

func (b *Bequest) bulk() (fields []*[]byte) {
	for i := range b.Stretches {
		fields = append(fields, &b.Stretches[i].Commits)
	}
	return fields
}

func (p *Parcel) bulk() (fields []*[]byte) {
	for i := range p.Packs {
		fields = append(fields, &p.Packs[i].Data)
	}
	return fields
}

func (r remotePeer) sendBulky(ctx context.Context, path string, m bulky) error {
	head, err := json.Marshal(m)
	if err != nil {
		return err
	}
	room := binary.MaxVarintLen64 + len(head)
	for _, field := range m.bulk() {
		room += binary.MaxVarintLen64 + len(*field)
	}
	body := codec.AppendBytes(make([]byte, 0, room), head)
	for _, field := range m.bulk() {
		body = codec.AppendBytes(body, *field)
	}
	answer, err := r.client.Stream(ctx, r.addr, path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	return answer.Close()
}

func handleBulky[M any, P interface {
	*M
	bulky
}](mux *http.ServeMux, path string, f func(context.Context, M) error) {
	mux.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
		var m M
		err := readBulky(http.MaxBytesReader(w, r.Body, maxBulkBytes), r.ContentLength, P(&m))
		if err != nil {
			err = &rpc.Error{Status: http.StatusBadRequest, Message: "bad request: " + err.Error()}
		} else {
			err = f(r.Context(), m)
		}
		if err != nil {
			rpc.Fail(w, err)
		}
	})
}

// readBody reads a body of a stated length into one buffer.
func readBody(body io.Reader, length int64) ([]byte, error) {
	if length < 0 || length > maxBulkBytes {
		return io.ReadAll(body)
	}
	data := make([]byte, length)
	_, err := io.ReadFull(body, data)
	return data, err
}

func readBulky(body io.Reader, length int64, m bulky) error {
	data, err := readBody(body, length)
	if err != nil {
		return err
	}
	r := codec.NewReader(data)
	err = json.Unmarshal(r.Bytes(), m)
	for _, field := range m.bulk() {
		*field = r.Bytes()
	}
	return errors.Join(err, r.Finish())
}
