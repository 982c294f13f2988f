package evidence

import (
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"html"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// encodings returns a text as the parts of a URL have it, quoted or not, in HTML, in hexadecimal, as Go and Node.js print its bytes, and as it is found anywhere in a longer text's base64.
func encodings(text string) []string {
	digits := hex.EncodeToString([]byte(text))
	all := []string{digits, strings.ToUpper(digits), html.EscapeString(text), fmt.Sprintf("% x", text), strings.Trim(fmt.Sprintf("%d", []byte(text)), "[]")}
	for _, escaped := range inURLs(text) {
		all = append(all, spellings(escaped)...)
	}
	for before := range 3 {
		shifted := append(make([]byte, before), text...)
		for _, alphabet := range []*base64.Encoding{base64.StdEncoding, base64.URLEncoding} {
			// A character has six bits. One at either end may share them with what is next to the text.
			all = append(all, alphabet.EncodeToString(shifted)[(8*before+5)/6:8*len(shifted)/6])
		}
	}
	return all
}

// inURLs returns a text as Go and JavaScript write it in each part of a URL.
func inURLs(text string) []string {
	u := url.URL{Path: text, Fragment: text}
	all := []string{url.QueryEscape(text), url.PathEscape(text), url.User(text).String(), u.EscapedPath(), u.EscapedFragment()}
	for _, signs := range []string{fragmentSigns, querySigns, querySigns + "'", pathSigns, pathSigns + "^", userSigns, componentSigns, uriSigns} {
		all = append(all, percentEncoded(text, signs))
	}
	all = append(all, strings.ReplaceAll(percentEncoded(text, formSigns), "%20", "+"))
	slices.Sort(all)
	return slices.Compact(all)
}

// These are the signs that JavaScript escapes in the parts of a URL, and in encodeURIComponent, URLSearchParams and encodeURI.
// A query's ' depends on the scheme, and a path's ^ on the version of Node.js.
const (
	fragmentSigns  = " \"<>`"
	querySigns     = ` "<>#`
	pathSigns      = querySigns + "?`{}"
	userSigns      = pathSigns + `/:;=@[\]^|`
	componentSigns = userSigns + "$%&+,"
	formSigns      = componentSigns + "!'()~"
	uriSigns       = fragmentSigns + `%[\]^{|}`
)

// percentEncoded escapes some signs, and each byte that is not printable ASCII.
func percentEncoded(text, signs string) string {
	var written strings.Builder
	for _, b := range []byte(text) {
		if b < ' ' || b > '~' || strings.IndexByte(signs, b) >= 0 {
			fmt.Fprintf(&written, "%%%02X", b)
		} else {
			written.WriteByte(b)
		}
	}
	return written.String()
}

// These turn a string of package json into one of slog's JSON, and into one of JavaScript's JSON.stringify.
var (
	asSlog       = strings.NewReplacer(`\\`, `\\`, `\u0026`, "&", `\u003c`, "<", `\u003e`, ">", `\b`, `\u0008`, `\f`, `\u000c`)
	asJavaScript = strings.NewReplacer(`\\`, `\\`, `\u0026`, "&", `\u003c`, "<", `\u003e`, ">", `\u2028`, "\u2028", `\u2029`, "\u2029")
)

// spellings returns a text, and what each way of quoting it has between the quotes.
func spellings(text string) []string {
	inner := func(quoted string) string { return quoted[1 : len(quoted)-1] }
	marshalled, _ := json.Marshal(text) // Every string can be written.
	inJSON := inner(string(marshalled))
	all := []string{text, inner(strconv.Quote(text)), inJSON, asSlog.Replace(inJSON), asJavaScript.Replace(inJSON)}
	all = append(all, inspected(text), strings.ReplaceAll(inspected(text), `'`, `\'`))
	slices.Sort(all)
	return slices.Compact(all)
}

// inspected is how Node.js's util.inspect writes a text between quotes of a kind that the text lacks. If it has all three kinds, each ' is escaped too.
func inspected(text string) string {
	var written strings.Builder
	for _, r := range text {
		switch named := strings.IndexRune("\\\b\t\n\f\r", r); {
		case named >= 0:
			written.Write([]byte{'\\', `\btnfr`[named]})
		case unicode.IsControl(r):
			fmt.Fprintf(&written, `\x%02X`, r)
		default:
			written.WriteRune(r)
		}
	}
	return written.String()
}
