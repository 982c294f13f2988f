package nodelog

import (
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/testkit"
)

func TestK1_5ANodeThatIsFencedInACopyOfItsStoreWritesOn(t *testing.T) {
	var saved error
	withLog(t, func(r *rig) {
		r.commit(1)
		ctx, copied := r.Context(), record.Store{Bucket: bucket.NewMemory(), Clock: r.store.Clock}
		for _, object := range testkit.Must(r.store.List(ctx, "", "")) {
			testkit.Must(copied.Bucket.Put(ctx, object.Key, testkit.Must(r.store.Bucket.Get(ctx, object.Key)).Data, bucket.Condition{}))
		}
		r.expectTail(testkit.Must(Fence(ctx, copied, self.Name, Evidence{})), 0, 1)
		saved = r.Saved(ctx, 1+r.Append(Entry{Range: held.Range, Epoch: 1, Delta: patch.Delta{Cell: "c", From: 1, To: 2}}))
	})
	testkit.KnownIssue(t, saved == nil, "a write that the copy lacks ended with %v", saved)
}

func TestK2_1AFencedNodeWhoseClocksStoodStillAnswersReads(t *testing.T) {
	var answers bool
	withLog(t, func(r *rig) {
		r.commit(1)
		r.cut.Store(true)
		stood := r.store.Clock.Wary()
		r.fence(Evidence{})
		answers = r.answersAt(stood)
	})
	testkit.KnownIssue(t, answers, "that it answers once its lease has been waited out is %v", answers)
}
