package static

import (
	"bytes"
	"cmp"
	"fmt"
	"mime"
	"net/http"
	"path"
	"strconv"
	"strings"
	"time"

	"sluice.dev/sluice/internal/protocol/assets"
)

// Find returns the name of the file that a path's decoded segments ask for. A folder stands for its index.html.
func Find(site *Site, segments []string) (name string, found bool) {
	if name = strings.Join(segments, "/"); strings.Count(name, "/") != len(segments)-1 { // An encoded slash parts nothing.
		return "", false
	}
	if segments[len(segments)-1] == "" {
		name += "index.html"
	}
	_, found = site.files[name]
	return name, found
}

// IsPage reports whether a file is one that people open, and not one that a page loads.
func IsPage(name string) bool { return path.Ext(name) == ".html" }

// WantsPage reports whether a request may get the fallback. A script that is missing must not be answered with a page.
func WantsPage(r *http.Request, segments []string) bool {
	return !strings.Contains(segments[len(segments)-1], ".") || strings.Contains(r.Header.Get("Accept"), "text/html")
}

// types has those that package mime knows only on some machines.
var types = map[string]string{
	".map": "application/json", ".webmanifest": "application/manifest+json", ".md": "text/markdown; charset=utf-8",
	".woff": "font/woff", ".woff2": "font/woff2", ".ttf": "font/ttf", ".otf": "font/otf",
}

// Serve answers a GET or a HEAD with a file. Caches may keep it, but must ask before each use, so a deploy or a rollback shows at once.
func Serve(w http.ResponseWriter, r *http.Request, name string, file assets.File) {
	header, extension := w.Header(), strings.ToLower(path.Ext(name))
	kind := cmp.Or(types[extension], mime.TypeByExtension(extension))
	if kind == "" {
		kind = http.DetectContentType(file.Data)
	}
	header.Set("Content-Type", kind)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-cache")
	data, tag := file.Data, fmt.Sprintf("%x", file.Sum[:16])
	if file.Gzip != nil {
		header.Set("Vary", "Accept-Encoding")
		if acceptsGzip(r.Header) && r.Header["Range"] == nil {
			data, tag, w = file.Gzip, tag+"-gzip", gzipped{w}
		}
	}
	header.Set("Etag", `"`+tag+`"`)
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
}

// gzipped names the encoding only once ServeContent has decided on a body. Told sooner, that would send no length.
type gzipped struct{ http.ResponseWriter }

func (w gzipped) WriteHeader(status int) {
	if status == http.StatusOK {
		w.Header().Set("Content-Encoding", "gzip")
	}
	w.ResponseWriter.WriteHeader(status)
}

func acceptsGzip(h http.Header) bool {
	for offer := range strings.SplitSeq(strings.Join(h["Accept-Encoding"], ","), ",") {
		if coding, parameters, _ := mime.ParseMediaType(offer); coding == "gzip" {
			weight, _ := strconv.ParseFloat(cmp.Or(parameters["q"], "1"), 64) // What is no number counts as zero.
			return weight > 0
		}
	}
	return false
}
