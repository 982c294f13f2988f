package bank

import "testing"

func sent(letter string) Entry { return Entry{Kind: Sent, ID: letter, Letter: letter, Peer: "b"} }
func got(letter string) Entry  { return Entry{Kind: Got, Letter: letter, Peer: "a"} }

func TestPlantedErrorsAreFound(t *testing.T) {
	one := map[Pair]int{{"a", "b"}: 1}
	for name, c := range map[string]struct {
		books  Books
		listed map[Pair]int
		sound  bool
	}{
		"all is well":                   {Books{"a": {sent("1"), sent("2")}, "b": {got("1"), got("2")}}, nil, true},
		"an extra letter is listed":     {Books{"b": {got("1")}}, one, true},
		"an extra letter is not listed": {Books{"b": {got("1")}}, nil, false},
		"a sound letter is listed":      {Books{"a": {sent("1")}, "b": {got("1")}}, one, false},
		"a letter is lost":              {Books{"a": {sent("1")}}, nil, false},
		"a loss hides an extra letter":  {Books{"a": {sent("1")}, "b": {got("2")}}, nil, false},
		"a letter comes twice":          {Books{"a": {sent("1")}, "b": {got("1"), got("1")}}, nil, false},
		"letters change places":         {Books{"a": {sent("1"), sent("2")}, "b": {got("2"), got("1")}}, nil, false},
		"a promise is not kept":         {Books{"a": {{Kind: Promise, ID: "1"}}}, nil, false},
		"a request takes effect twice":  {Books{"a": {{Kind: Note, ID: "1"}, {Kind: Note, ID: "1"}}}, nil, false},
	} {
		if err := c.books.Settled(c.listed); (err == nil) != c.sound {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAJournalThatWentBackWronglyIsFound(t *testing.T) {
	earlier := []Entry{sent("1"), sent("2"), got("3")}
	for name, c := range map[string]struct {
		journal []Entry
		sound   bool
	}{
		"to the cut":                    {[]Entry{sent("1")}, true},
		"with a letter delivered again": {[]Entry{sent("1"), got("3")}, true},
		"too far":                       {nil, false},
		"not at all":                    {earlier, false},
	} {
		if err := WentBack(c.journal, earlier, 1); (err == nil) != c.sound {
			t.Errorf("%s: %v", name, err)
		}
	}
}
