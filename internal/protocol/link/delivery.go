package link

// Delivery is a kind of request that is no client's. All but KeyLook come from another node.
// It is safe to repeat, and only nodes know what its Body means.
type Delivery uint8

// The kinds of delivery.
const (
	// Mail has letters from another cell.
	Mail Delivery = iota + 1
	// TaskNews is from a task that the cell started.
	TaskNews
	// Question is one that another cell asks.
	Question
	// KeyLook is a gateway's, and is made by NewKeyLook.
	KeyLook
)
