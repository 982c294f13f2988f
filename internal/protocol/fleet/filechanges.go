package fleet

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
)

// mostChanges and mostNameRunes bound a list of changes, which the fleet's record keeps with each recent receipt.
const (
	mostChanges   = 20
	mostNameRunes = 64
)

// ChangesBy names what applying a file would change, and removed settings first. Viewers read the result in the events,
// so it has no setting's value and no URL.
func (f Fleet) ChangesBy(file File) []string {
	if !f.Exists() {
		return []string{"creates the fleet"}
	}
	var changes []string
	if file.Env != nil {
		changes = envChanges(f.Config.Env, file.Env)
	}
	present := File{Spec: f.Spec, Limits: f.Config.Limits, StrictReads: f.Config.StrictReads, Routes: f.Config.Routes}
	wanted := File{Spec: file.Spec, Limits: file.Limits, StrictReads: f.strictReadsBy(file), Routes: file.Routes}
	changes = append(changes, keyChanges("", reflect.ValueOf(present), reflect.ValueOf(wanted))...)
	if more := len(changes) - mostChanges; more > 1 {
		changes = append(changes[:mostChanges], fmt.Sprintf("makes %d more changes", more))
	}
	return changes
}

func envChanges(present, wanted map[string]string) []string {
	var removed, set []string
	for _, name := range slices.Sorted(maps.Keys(present)) {
		if _, stays := wanted[name]; !stays {
			removed = append(removed, fmt.Sprintf("removes env.%.*s", mostNameRunes, name))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(wanted)) {
		if value, had := present[name]; !had {
			set = append(set, fmt.Sprintf("adds env.%.*s", mostNameRunes, name))
		} else if value != wanted[name] {
			set = append(set, fmt.Sprintf("changes env.%.*s", mostNameRunes, name))
		}
	}
	return append(removed, set...)
}

// keyChanges compares the values of one key of a fleet file, or of all keys in a section.
func keyChanges(key string, present, wanted reflect.Value) (changes []string) {
	switch {
	case reflect.DeepEqual(present.Interface(), wanted.Interface()), isList(present) && present.Len()+wanted.Len() == 0:
		return nil
	case isList(present):
		return []string{"changes " + key}
	case !isSection(present):
		return []string{fmt.Sprintf("changes %s from %s to %s", key, asWritten(present.Interface()), asWritten(wanted.Interface()))}
	case key != "":
		key += "."
	}
	presentFields, wantedFields := fieldsOf(present), fieldsOf(wanted)
	for _, name := range slices.Sorted(maps.Keys(presentFields)) {
		changes = append(changes, keyChanges(key+name, presentFields[name], wantedFields[name])...)
	}
	return changes
}

func isList(v reflect.Value) bool { return v.Kind() == reflect.Slice || v.Kind() == reflect.Map }

func asWritten(value any) string {
	switch v := value.(type) {
	case Bytes:
		return exactSize(v)
	case Share:
		return fmt.Sprintf("%.6g%%", 100*v)
	case string:
		return fmt.Sprintf("%.*q", mostNameRunes, v)
	case Pace:
		if v.Widens {
			return "auto"
		}
		if v.Share != 0 {
			return asWritten(v.Share)
		}
		return strconv.Itoa(v.Width)
	}
	return fmt.Sprint(value)
}

// exactSize writes a size in the largest unit that divides it. Rounded, two sizes that differ could read alike.
func exactSize(size Bytes) string {
	name, unit := "", Bytes(1)
	for _, larger := range []string{"k", "Ki", "M", "Mi", "G", "Gi", "T", "Ti"} {
		if n := Bytes(byteUnits[strings.ToLower(larger)]); size >= n && size%n == 0 {
			name, unit = larger, n
		}
	}
	return fmt.Sprintf("%d%sB", size/unit, name)
}
