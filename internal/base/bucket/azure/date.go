package azure

import (
	"net/http"
	"sync/atomic"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore/policy"

	"sluice.dev/sluice/internal/base/bucket"
)

// suspectSkew is below the 15 minutes beyond which Azure refuses a request that is signed with a key.
const suspectSkew = 10 * time.Minute

// dater dates requests by the store's clock, so a host whose own is wrong is not shut out.
type dater struct {
	// skew is how far the store's clock was ahead, when it last refused a date.
	skew atomic.Int64
}

// Do implements policy.Policy.
func (d *dater) Do(request *policy.Request) (*http.Response, error) {
	dated := time.Now().Add(time.Duration(d.skew.Load()))
	// The library's signer keeps a date only if its header is spelt in lower case.
	const header = "x-ms-date"
	request.Raw().Header[header] = []string{dated.UTC().Format(http.TimeFormat)}
	reply, err := request.Next()
	if err != nil || reply.StatusCode != http.StatusForbidden {
		return reply, err
	}
	// Azure has one code for a wrong date and a wrong key.
	if date, err := http.ParseTime(reply.Header.Get("Date")); err == nil && date.Sub(dated).Abs() > suspectSkew {
		d.skew.Store(int64(time.Until(date)))
		reply.Body.Close()
		return nil, bucket.Rejection(http.StatusForbidden, "RequestTimeTooSkewed", "this machine's clock is far from the store's")
	}
	return reply, nil
}
