package compare

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/csv"
	"io"
	"mime"
	"net/http"
	"slices"
	"strings"
	"unicode/utf8"
)

// MaxBodyBytes is the size of the largest body that is compared.
const MaxBodyBytes = 1 << 20

// Clients and caches act on the values of these headers. Of any other, such as one with the release's version, only the presence counts.
var meaningfulHeaders = []string{
	"Access-Control-Allow-Credentials", "Access-Control-Allow-Origin", "Access-Control-Allow-Private-Network", "Access-Control-Max-Age",
	"Cache-Control", "Content-Disposition", "Location",
}

// The values of these are sets of names, whose order does not count.
var setHeaders = []string{"Access-Control-Allow-Headers", "Access-Control-Allow-Methods", "Access-Control-Expose-Headers"}

// These come and go with the body's spelling.
var incidentalHeaders = []string{"Content-Encoding", "Content-Length", "Date"}

// headerRoot begins the path of each header.
const headerRoot = "header"

// header is step for the name of a header, which a program may spell in lower case. A name that headerTree knows is no user's.
func (spells Words) header(name string) string {
	known := name == "Content-Type" || name == "Set-Cookie" || slices.Contains(meaningfulHeaders, name) || slices.Contains(setHeaders, name)
	if known || spells.Show(name) != hidden || spells.Show(strings.ToLower(name)) != hidden {
		return name
	}
	return tagged(name)
}

func (r Runs) compareAnswers(o *Observation, words Words, usage Usage) {
	if r.Old.Ending.Refuses() { // Its status is all that a client can rely on.
		return
	}
	w := walk{Observation: o, words: words}
	w.compare(headerRoot, headerTree(r.Old.Header), headerTree(r.New.Header), headerTree(r.Again.Header))
	was, now, again := readBody(r.Old), readBody(r.New), readBody(r.Again)
	switch {
	case was.tooLarge || now.tooLarge || again.tooLarge:
		o.Skip = BodyTooLarge
	case was.form == empty && again.form == empty:
	case !agree(w, &place{step: "body"}, Type, was.form, now.form, again.form):
	case was.form == binary:
		o.Skip = BodyNotText
	case was.form == text:
		compareTexts(o, usage, was.text, now.text, again.text)
	default:
		w.compare("body", was.tree, now.tree, again.tree)
	}
}

func mediaType(h http.Header) string {
	media, _, _ := mime.ParseMediaType(h.Get("Content-Type")) // One that is malformed is as none.
	return media
}

// contentType has the charset unless that is UTF-8, which all but a browser assume. It is empty for the type of a handler that names none.
func contentType(h http.Header) string {
	media, parameters, _ := mime.ParseMediaType(h.Get("Content-Type"))
	switch charset := strings.ToLower(parameters["charset"]); {
	case media == "text/html" || cmp.Or(charset, "utf-8") != "utf-8":
		return media + ";" + charset
	case media == "text/plain":
		return ""
	}
	return media
}

// setOf spells the names in a header's list in one way. Only a method's case counts.
func setOf(header, list string) string {
	if header != "Access-Control-Allow-Methods" {
		list = strings.ToLower(list)
	}
	names := strings.Fields(strings.ReplaceAll(list, ",", " "))
	slices.Sort(names)
	return strings.Join(slices.Compact(names), ",")
}

func headerTree(h http.Header) record {
	tree := record{}
	for name := range h {
		tree[name] = true
	}
	for _, name := range incidentalHeaders {
		delete(tree, name)
	}
	for _, name := range meaningfulHeaders {
		if values := h[name]; values != nil {
			tree[name] = strings.Join(values, ", ")
		}
	}
	for _, name := range setHeaders {
		if values := h[name]; values != nil {
			tree[name] = setOf(name, strings.Join(values, ","))
		}
	}
	if kind := contentType(h); kind != "" {
		tree["Content-Type"] = kind
	}
	cookies := object{}
	for _, c := range (&http.Response{Header: h}).Cookies() {
		attributes := record{
			"Path": c.Path, "Domain": c.Domain, "Secure": c.Secure, "HttpOnly": c.HttpOnly, "Partitioned": c.Partitioned,
			"SameSite": number(int64(c.SameSite)), "MaxAge": number(int64(c.MaxAge)), "Expires": number(c.Expires.Unix()),
		}
		if earlier, has := cookies[c.Name]; has { // It is for another path or domain.
			attributes["earlier"] = earlier
		}
		cookies[c.Name] = attributes
	}
	if len(cookies) > 0 {
		tree["Set-Cookie"] = cookies
	}
	return tree
}

// form is how a body can be read.
type form string

const (
	empty      form = "nothing"
	structured form = "JSON"
	tabular    form = "CSV"
	text       form = "text"
	binary     form = "bytes"
)

// body is an answer's, as far as it could be parsed.
type body struct {
	form     form
	tree     any
	text     string
	tooLarge bool
}

func readBody(o Outcome) body {
	data := o.Body
	switch coding := strings.ToLower(o.Header.Get("Content-Encoding")); {
	case len(data) == 0, coding == "", coding == "identity":
	case coding != "gzip":
		return body{form: binary}
	default:
		inflating, err := gzip.NewReader(bytes.NewReader(data))
		if err == nil {
			data, err = io.ReadAll(io.LimitReader(inflating, MaxBodyBytes+1))
		}
		if err != nil {
			return body{form: binary}
		}
	}
	if len(data) > MaxBodyBytes {
		return body{tooLarge: true}
	}
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	media := mediaType(o.Header)
	if tree, ok := parseJSON(data); ok {
		return body{form: structured, tree: tree}
	} else if tree, ok := parseJSONLines(data); ok {
		return body{form: structured, tree: tree}
	}
	switch {
	case len(data) == 0:
		return body{form: empty}
	case !utf8.Valid(data) || bytes.IndexByte(data, 0) >= 0 || strings.Contains(media, "protobuf") || strings.Contains(media, "grpc"):
		return body{form: binary}
	case media == "text/html":
		return body{form: text, text: visibleText(data)}
	case media == "text/csv":
		if tree, ok := parseCSV(data); ok {
			return body{form: tabular, tree: tree}
		}
	}
	return body{form: text, text: string(data)}
}

func parseJSONLines(data []byte) (list []any, _ bool) {
	for line := range bytes.Lines(data) {
		tree, ok := parseJSON(line)
		if !ok {
			return nil, false
		}
		list = append(list, tree)
	}
	return list, list != nil
}

// parseCSV takes the first line for the columns' names. So a column that is added is no difference.
func parseCSV(data []byte) (record, bool) {
	lines, err := csv.NewReader(bytes.NewReader(data)).ReadAll()
	if err != nil || len(lines) == 0 {
		return nil, false
	}
	rowOf := func(values []string) object {
		row := object{}
		for i, name := range lines[0] {
			row[name] = values[i]
		}
		return row
	}
	rows := []any{}
	for _, line := range lines[1:] {
		rows = append(rows, rowOf(line))
	}
	return record{"columns": rowOf(lines[0]), "rows": rows}, true
}
