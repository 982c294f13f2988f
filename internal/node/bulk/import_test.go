package bulk_test

import (
	"bytes"
	"crypto/sha256"
	"io"
	"testing"

	"sluice.dev/sluice/internal/node/command"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/launch"
)

func exportOf(w *World, cell string) []byte {
	return Must(io.ReadAll(Must(w.OperatorClient().Export(w.T.Context(), cell))))
}

func TestACellKnowsEachFileThatItHasHad(t *testing.T) {
	w := NewWorld(t, Counter(nil))
	w.Expect(w.Request("donor", "/"), "200 n=1.")
	file := exportOf(w, "donor")
	sum := sha256.Sum256(append([]byte(`""`), file...))
	offer := cellops.Offer{Range: keyspace.Root, Files: map[string]cellops.Mark{"a": cellops.Mark(sum[:])}, Replace: true}
	const had, replaced = "0+1", "0+0 a:the cell has had this file, and another since…"
	give := func(file []byte, then, offered string) {
		t.Helper()
		Check(w.OperatorClient().Import(t.Context(), cellops.ImportTerms{Cell: "a", Replace: true}, bytes.NewReader(file)))
		w.Expect(w.Request("a", "/"), then)
		expectPage(t, Must(w.Bulk.Offer(t.Context(), offer)), offered)
	}
	give(file, "200 n=2.", had)
	give(exportOf(w, "a"), "200 n=3.", replaced)
	give(file, "200 n=2.", had) // To import one cell is to mean it.

	w.Expect(w.Request("a", "/"), "200 n=3.")
	other := parcels(map[string][]byte{"a": exportOf(w, "a")})
	expectPage(t, Must(w.Bulk.Import(t.Context(), cellops.ImportTerms{Key: "1", Replace: true}, other)), "1+0")
	expectPage(t, Must(w.Bulk.Offer(t.Context(), offer)), replaced)
}

func TestAnImportNamesTheCellsThatPassTheQuota(t *testing.T) {
	roomy := NewWorld(t, Scripted(Blobs))
	roomy.Expect(roomy.Script("donor", `INSERT INTO t VALUES (1, randomblob(150000))`), "200 ")
	w := NewWorld(t, Scripted(Blobs), func(l *launch.Limits) { l.StoredBytes = 100 << 10 })
	page, err := w.Bulk.Import(t.Context(), cellops.ImportTerms{Key: "1"}, parcels(map[string][]byte{"a": exportOf(roomy, "donor")}))
	if err != nil {
		t.Fatal(err)
	}
	expectPage(t, page, "0+0 a:the storage quota is used up…")
}

func TestAFileThatCannotBeCheckedWaitsOnlyForAReleaseThatIsRollingOut(t *testing.T) {
	later := NewWorld(t, Scripted(Blobs, `CREATE TABLE more (x)`))
	later.Expect(later.Script("donor", `INSERT INTO more VALUES (1)`), "200 ")
	files := map[string][]byte{"a": exportOf(later, "donor")}
	w := NewWorld(t, Scripted(Blobs))
	if page, err := w.Bulk.Import(t.Context(), cellops.ImportTerms{Key: "1", Migrations: 2, AwaitsGuide: true}, parcels(files)); !command.IsPassing(err) {
		t.Errorf("in a rollout: got %+v, %v", page, err)
	}
	expectPage(t, Must(w.Bulk.Import(t.Context(), cellops.ImportTerms{Key: "2", Migrations: 2}, parcels(files))), "0+0 a:the file does not fit the app…")
}

func TestARepeatedImportLeavesADamagedCell(t *testing.T) {
	w := NewWorld(t, Counter(nil))
	w.Expect(w.Request("donor", "/"), "200 n=1.")
	file := exportOf(w, "donor")
	sum := sha256.Sum256(append([]byte(`""`), file...))
	offer := cellops.Offer{Range: keyspace.Root, Files: map[string]cellops.Mark{"a": cellops.Mark(sum[:])}, Replace: true}
	send := func(key string) cellops.Page {
		return Must(w.Bulk.Import(t.Context(), cellops.ImportTerms{Key: key, Replace: true}, parcels(map[string][]byte{"a": file})))
	}
	expectPage(t, send("1"), "1+0")
	w.Expect(w.Request("a", "/"), "200 n=2.")
	w.Damage("a")
	const left = "0+0 a:the cell is damaged, and may have had this file…"
	expectPage(t, Must(w.Bulk.Offer(t.Context(), offer)), left)
	expectPage(t, send("2"), left) // The damage may come after the offer.

	Check(w.OperatorClient().Import(t.Context(), cellops.ImportTerms{Cell: "a", Replace: true}, bytes.NewReader(file)))
	w.Expect(w.Request("a", "/"), "200 n=2.")
	expectPage(t, Must(w.Bulk.Offer(t.Context(), offer)), "0+1")
}

func TestADamagedCellThatIsReplacedRefusesARepeatedImport(t *testing.T) {
	w := NewWorld(t, Counter(nil))
	w.Expect(w.Request("donor", "/"), "200 n=1.")
	first := exportOf(w, "donor")
	w.Expect(w.Request("donor", "/"), "200 n=2.")
	second := exportOf(w, "donor")
	importAll := func(key string) {
		files := parcels(map[string][]byte{"sound": first, "damaged": first})
		Must(w.Bulk.Import(t.Context(), cellops.ImportTerms{Key: key, Replace: true}, files))
	}
	importAll("1")
	w.Damage("damaged")
	for _, cell := range []string{"sound", "damaged"} {
		Check(w.OperatorClient().Import(t.Context(), cellops.ImportTerms{Cell: cell, Replace: true}, bytes.NewReader(second)))
		w.Expect(w.Request(cell, "/"), "200 n=3.")
	}
	importAll("2")
	w.Expect(w.Request("sound", "/"), "200 n=4.")
	w.Expect(w.Request("damaged", "/"), "200 n=4.")
}
