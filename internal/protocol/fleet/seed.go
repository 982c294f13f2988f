package fleet

// Seeding says which of its parent's seeds a preview begins with.
type Seeding struct {
	Name string `json:"name"`
	// Planted says that the preview has had all of its cells, so none is ever replaced again.
	Planted bool `json:"planted,omitempty"`
}
