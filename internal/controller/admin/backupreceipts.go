package admin

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/controller/imported"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// The paths by which a backup carries a fleet's receipts for the files of `fleet import`.
const (
	readReceiptsPath  = "/v1/backup/read-receipts"
	writeReceiptsPath = "/v1/backup/write-receipts"
)

type receiptsRead struct {
	Ref
	Pin
}

// Receipts returns the fleet's, or nothing if it has none. A leader of 0.5.0 has neither those nor the path.
func (t Transfer) Receipts(ctx context.Context) (receipts []byte, _ error) {
	err := t.client.do(ctx, func(ctx context.Context, addr string) error {
		answer, err := rpc.Open(ctx, t.client.rpc, addr, readReceiptsPath+"?"+callParameter+"="+t.call, receiptsRead{t.ref, t.pin})
		if err != nil {
			return err
		}
		defer answer.Close()
		receipts, err = io.ReadAll(answer)
		return err
	})
	if refusalStatus(err) == http.StatusNotFound { // If it is the fleet that is missing, the next call fails.
		return nil, nil
	}
	return receipts, err
}

// AddReceipts gives the fleet those that some fleet had.
func (t Transfer) AddReceipts(ctx context.Context, receipts []byte) error {
	var progress headway
	return t.client.do(ctx, func(ctx context.Context, addr string) error {
		answer, err := t.upload(ctx, addr, writeReceiptsPath, url.Values{}, keyspace.Root, &progress, func(w io.Writer) error {
			_, err := w.Write(receipts)
			return err
		})
		if err != nil {
			return err
		}
		return answer.Close()
	})
}

func (s *server) mountBackupReceipts() {
	serveStream(s, readReceiptsPath, touches(Admin, "backup create"), func(ctx context.Context, r receiptsRead, w io.Writer) error {
		receipts, err := s.pinnedReceipts(ctx, r.Fleet, r.Pin)
		if err != nil {
			return err
		}
		exported, err := receipts.Export(ctx)
		if err == nil {
			_, err = w.Write(exported)
		}
		return err
	})
	serveUpload(s, writeReceiptsPath, touches(Admin, "backup restore"), cellsPatience, parseRangeWrite, func(ctx context.Context, r rangeWrite, exported io.Reader) error {
		receipts, err := s.pinnedReceipts(ctx, r.Fleet, r.Pin)
		if err != nil {
			return err
		}
		if err = receipts.Merge(ctx, exported); errors.Is(err, imported.ErrMalformed) {
			return invalid("%v", err)
		}
		return err
	})
}

func (s *server) pinnedReceipts(ctx context.Context, name string, pin Pin) (imported.Receipts, error) {
	f, err := s.Controller.Fleet(name)
	if err == nil {
		_, err = s.transferClient(ctx, name, pin)
	}
	return s.receiptsOf(f), err
}
