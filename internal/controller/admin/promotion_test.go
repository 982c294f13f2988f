package admin

import (
	"bytes"
	"io"
	"net/http"
	"testing"

	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/program"
)

func TestAProgramIsCopiedToAnotherClusterByItsDigest(t *testing.T) {
	staging, production, ctx := newWorld(t), newWorld(t), t.Context()
	staging.apply("name: other")
	app, err := program.OfBundle([]byte("a bundle"), "app")
	staging.must(err)
	staging.must(staging.client.Upload(ctx, app))
	_, err = Deploy.Call(ctx, staging.client, NewChange("notes", Program{Digest: app.Digest}))
	staging.must(err)

	stranger := staging.clientWith(staging.token("stranger", Deployer, "other"))
	staging.refused(download(ctx, stranger, downloadPath, programQuery{Ref{"other"}, app.Digest}, io.Discard), http.StatusBadRequest, "no release of other")
	production.must(production.client.CopyProgram(ctx, staging.client, "notes", app.Digest))
	original, _ := staging.bucket.Get(ctx, cluster.ProgramKey(app.Digest))
	if copied, err := production.bucket.Get(ctx, cluster.ProgramKey(app.Digest)); err != nil || !bytes.Equal(copied.Data, original.Data) {
		t.Errorf("the copy differs: %v", err)
	}

	// The stored bytes of the world's own program are not what its digest says.
	production.must(production.bucket.Delete(ctx, cluster.ProgramKey(staging.program)))
	production.refused(production.client.CopyProgram(ctx, staging.client, "notes", staging.program), http.StatusBadRequest, "upload")
}
