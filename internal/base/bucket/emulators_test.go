package bucket_test

import (
	"context"
	"encoding/base64"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/store/storetest"
	"sluice.dev/sluice/internal/testkit"
	_ "sluice.dev/sluice/sluiceazure"
	_ "sluice.dev/sluice/sluicegcs"
)

func TestAzuriteKeepsTheContract(t *testing.T) {
	t.Parallel()
	server := storetest.Azurite(t)
	testEmulator(t, server.Config)

	keyed, key := server.Config, server.AccountKey
	keyed.Keys, keyed.Credentials, keyed.AccessKey, keyed.SecretKey = nil, "", storetest.AzureAccount, key
	keyed.Follow = func() bucket.Access { return bucket.Access{SecretKey: key} }
	b := storetest.Open(t, keyed)
	testOddKeys(t, bucket.Within(b, "keyed/"))
	key = base64.StdEncoding.EncodeToString([]byte("another"))
	wantError(t, "a Get with a wrong key", errorOf(b.Get(t.Context(), "k")), bucket.ErrRefused)
}

func TestFakeGCSKeepsTheContract(t *testing.T) {
	t.Parallel()
	testEmulator(t, storetest.FakeGCS(t).Config)
}

func testEmulator(t *testing.T, config bucket.Config) {
	ctx, b := t.Context(), storetest.Open(t, config)
	t.Run("contract", func(t *testing.T) { testContract(t, b, bucket.ErrPrecondition) })

	if unguarded, err := bucket.Unguarded(ctx, func(ctx context.Context) error { return errorOf(b.Put(ctx, "capped/k", []byte("four"), always)) }); !unguarded || err != nil {
		t.Errorf("a write was not known to be unguarded: %v", err)
	}
	testkit.Must(b.Put(ctx, bucket.ProbeKey+"-versions", nil, always)) // As an earlier attempt may leave it.
	if keeps, err := testkit.Must(bucket.NewVersionProbe(config)).KeepsVersions(ctx); keeps || err != nil {
		t.Errorf("it keeps versions: %t, %v", keeps, err)
	}
	if standings, err := config.Standings(ctx); standings != nil || err != nil {
		t.Errorf("its standings are %v, %v", standings, err)
	}
	_, err := testkit.Must(bucket.NewIssuer(config)).Issue(ctx, "data/1/", bucket.Untrusted)
	if wantError(t, "a preview's credentials", err, bucket.ErrCannotLimit); strings.Contains(err.Error(), "sts") {
		t.Errorf("the advice is for S3: %v", err)
	}

	capped := config
	capped.Cap = bucket.Cap{Prefix: "capped/", Bytes: 3}
	wantError(t, "a Get over the cap", errorOf(storetest.Open(t, capped).Get(ctx, "capped/k")), bucket.ErrTooLarge)

	config.Bucket = "missing"
	missing := storetest.Open(t, config)
	wantError(t, "Get in a missing bucket", errorOf(missing.Get(ctx, "k")), bucket.ErrRefused)
	wantError(t, "Put in a missing bucket", errorOf(missing.Put(ctx, "k", nil, always)), bucket.ErrRefused)
	wantError(t, "Delete in a missing bucket", missing.Delete(ctx, "k"), bucket.ErrRefused)
}
