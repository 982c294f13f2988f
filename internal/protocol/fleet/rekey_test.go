package fleet

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"sluice.dev/sluice/internal/protocol/cluster"
)

func TestRekeyingKeepsWhichSecretsAreEqual(t *testing.T) {
	before := cluster.Config{Secret: "old"}
	after := before.Offer(cluster.Key{Secret: "new"}).Advance().Advance()
	old, both, onlyNew := NewVault(before), NewVault(after), NewVault(cluster.Config{Secret: "new"})
	shared := Shared{Owner: "parent/previews", Secrets: map[string]Sealed{"S": old.Seal("parent/previews", "S", "shared")}}
	config := func(value string) Config {
		return Config{Secrets: map[string]Sealed{"K": old.Seal("id", "K", value)}, Shared: shared}
	}
	a, b := config("a"), config("b")
	f := Fleet{ID: "id", Config: a, Releases: []Release{{Config: a}, {Config: b}, {Config: a}}}
	was := fmt.Sprint(f)

	got, parent := f.Rekeyed(both), Fleet{ID: "parent", ForPreviews: shared}.Rekeyed(both)
	for i, c := range []Config{got.Config, got.Releases[0].Config, got.Releases[2].Config, got.Releases[1].Config} {
		environ, err := onlyNew.Environ("id", c)
		if isA := i < 3; c.same(got.Config) != isA || (environ["K"] == "a") != isA || environ["S"] != "shared" || !c.Shared.same(parent.ForPreviews) {
			t.Errorf("config %d is %+v, and gives %v and %v", i, c, environ, err)
		}
	}
	if fmt.Sprint(f) != was || !reflect.DeepEqual(got.Rekeyed(both), got) || !reflect.DeepEqual(f.Rekeyed(onlyNew), f) {
		t.Error("it has changed its receiver, what had the new key, or what does not open")
	}
	if slices.Equal(got.Config.Secrets["K"][:13], got.Releases[1].Config.Secrets["K"][:13]) {
		t.Error("two values share a nonce")
	}
}

func TestRekeyingKnowsEachPlaceOfASecret(t *testing.T) {
	var places []string
	var walk func(path string, of reflect.Type, within []reflect.Type)
	walk = func(path string, of reflect.Type, within []reflect.Type) {
		switch kind := of.Kind(); {
		case of == reflect.TypeFor[Sealed]():
			places = append(places, path)
		case slices.Contains(within, of):
		case kind == reflect.Struct:
			for i := range of.NumField() {
				walk(path+"."+of.Field(i).Name, of.Field(i).Type, append(within, of))
			}
		case kind == reflect.Map, kind == reflect.Slice, kind == reflect.Pointer:
			walk(path, of.Elem(), within)
		}
	}
	walk("", reflect.TypeFor[Fleet](), nil)
	known := []string{
		".Config.Secrets", ".Config.Shared.Secrets", ".Releases.Config.Secrets", ".Releases.Config.Shared.Secrets",
		".Queued.Release.Config.Secrets", ".Queued.Release.Config.Shared.Secrets", // These are always empty.
		".ForPreviews.Secrets",
	}
	if !slices.Equal(places, known) {
		t.Errorf("a fleet has secrets at %v, and Rekeyed knows of %v", places, known)
	}
}
