package bucket

import (
	"crypto/tls"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"

	awsretry "github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"sluice.dev/sluice/internal/base/bucket/wire"
)

var errBeyondEnd = errors.New("the range begins beyond the object's end")

// rejection is an answer other than success.
type rejection struct {
	status        int
	Code, Message string
}

func (r *rejection) Error() string { return fmt.Sprintf("%d %s: %s", r.status, r.Code, r.Message) }

func readRejection(response *http.Response) error {
	body, err := io.ReadAll(io.LimitReader(response.Body, 64<<10))
	if err != nil {
		return err
	}
	r := &rejection{status: response.StatusCode}
	if xml.Unmarshal(body, r) != nil {
		r.Code, r.Message = http.StatusText(r.status), fmt.Sprintf("%.200q", body)
	}
	return r
}

// rejectionOf returns nil if the store gave no answer.
func rejectionOf(err error) *rejection {
	failure, named := errors.AsType[smithy.APIError](err)
	if response, answered := errors.AsType[*smithyhttp.ResponseError](err); named && answered {
		return &rejection{response.HTTPStatusCode(), failure.ErrorCode(), failure.ErrorMessage()}
	}
	r, _ := errors.AsType[*rejection](err)
	return r
}

// explain turns a call's error into this package's. Only NoSuchKey means that an
// object is missing: a 404 may also come from a proxy, or be about the bucket.
func (c *client) explain(key string, err error) error {
	r := rejectionOf(err)
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted {
		return c.alert(fmt.Errorf("%w: its certificate is not trusted (a private authority goes in --s3-ca): %w", ErrRefused, err))
	} else if r == nil {
		return fmt.Errorf("%s: %w", key, err)
	}
	_, throttles := awsretry.DefaultThrottleErrorCodes[r.Code]
	status, code, detail := r.status, r.Code, fmt.Errorf("%s: %w", key, r)
	switch {
	case code == "NoSuchKey":
		return ErrNotFound
	case status == http.StatusPreconditionFailed:
		return ErrPrecondition
	case status == http.StatusRequestedRangeNotSatisfiable:
		return errBeyondEnd
	case code == wire.CodeDamaged:
		return fmt.Errorf("%w: %w", ErrDamaged, detail)
	case code == wire.CodeBehind:
		return c.alert(fmt.Errorf("%w: %w", ErrBehind, detail))
	case code == wire.CodeDisowned:
		return c.alert(fmt.Errorf("%w: %w", ErrDisowned, detail))
	// A batch delete is answered with 200 before it is done, so only the code in its body tells of throttling.
	case status == http.StatusServiceUnavailable, status == http.StatusTooManyRequests, throttles:
		return fmt.Errorf("%w: %w", ErrThrottled, detail)
	case transient(status, code):
		return detail
	}
	return c.alert(fmt.Errorf("%w: %w", ErrRefused, detail))
}

// alert logs an error that will not pass without an operator, since callers only keep retrying.
func (c *client) alert(err error) error {
	if !c.quiet {
		c.alarm.Do(func() { slog.Error("cannot use the store", "error", err) })
	}
	return err
}

// transient reports whether the same request may succeed if it is sent again.
func transient(status int, code string) bool {
	switch status {
	case http.StatusRequestTimeout, http.StatusConflict:
		return true
	case http.StatusForbidden:
		return code == "RequestTimeTooSkewed"
	case http.StatusBadRequest:
		// Each says that the request did not arrive whole. ClientDisconnect is R2's.
		_, timedOut := awsretry.DefaultRetryableErrorCodes[code]
		return timedOut || code == "BadDigest" || code == "IncompleteBody" || code == "ClientDisconnect"
	}
	return status >= http.StatusInternalServerError && status != http.StatusNotImplemented
}
