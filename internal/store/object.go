package store

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/bucket/wire"
	"sluice.dev/sluice/internal/store/disk"
)

const (
	longestKeyBytes      = 1024
	largestMetadataBytes = 2048
)

// checkKey is stricter than S3. A key with a control character could not be named
// in a batch deletion, and a proxy could resolve dots into another caller's prefix.
func checkKey(who caller, key string) error {
	unprintable := func(r rune) bool { return unicode.IsControl(r) || r == 0xfffe || r == 0xffff }
	switch path := "/" + key + "/"; {
	case !who.reaches(key):
		return errOutside
	case len(key) > longestKeyBytes:
		return fail(http.StatusBadRequest, "KeyTooLongError", "a key may have 1024 bytes")
	case key == "" || !utf8.ValidString(key) || strings.ContainsFunc(key, unprintable):
		return invalid("a key must be UTF-8 text without control characters")
	case strings.Contains(path, "/./") || strings.Contains(path, "/../"):
		return invalid(`no part of a key may be "." or ".."`)
	}
	return nil
}

func (s *server) putObject(r *request) (action, error) {
	write := disk.Write{Key: r.key, Writer: wire.Grant{Prefix: r.writer(), Quota: r.who.Quota}, IfMatch: quoted(r.Header.Get("If-Match")), Metadata: metadataOf(r.Header)}
	noneMatch := r.Header.Get("If-None-Match")
	write.IfAbsent = noneMatch == "*"
	switch {
	case r.Header.Get("X-Amz-Copy-Source") != "":
		return action{}, unsupported("copying")
	case noneMatch != "" && !write.IfAbsent:
		return action{}, unsupported("an If-None-Match other than * in a PUT")
	case r.ContentLength < 0:
		return action{}, fail(http.StatusLengthRequired, "MissingContentLength", "a PUT needs a Content-Length")
	case r.ContentLength > bucket.MaxObjectBytes:
		return action{}, fail(http.StatusBadRequest, "EntityTooLarge", "an object may have 5 GiB")
	case len(write.Metadata) > largestMetadataBytes:
		return action{}, fail(http.StatusBadRequest, "MetadataTooLarge", "an object may have 2 KiB of metadata")
	}
	body, err := newPayload(r.Request)
	if err != nil {
		return action{}, err
	}
	if write.Body, err = s.disk.Receive(write, body, r.ContentLength); err != nil {
		return action{}, err
	}
	r.counts.BytesIn = r.ContentLength
	if err := body.verify(); err != nil {
		write.Body.Discard()
		return action{}, err
	}
	write.ETag = body.etag()
	s.noteWorth(r.key)
	return action{
		conditional: write.IfAbsent || write.IfMatch != "",
		writes:      []string{r.key},
		abandon:     write.Body.Discard,
		run: func() (reply, error) {
			return reply{header: http.Header{"Etag": {write.ETag}}}, s.disk.Put(write)
		},
	}, nil
}

// quoted accepts an ETag without its quotes, as S3 does.
func quoted(etag string) string {
	if etag == "" || etag == "*" || strings.HasPrefix(etag, `"`) {
		return etag
	}
	return `"` + etag + `"`
}

// metadataOf returns the headers that are stored with an object, one a line.
func metadataOf(header http.Header) string {
	var lines strings.Builder
	for name, values := range header {
		if strings.HasPrefix(name, "X-Amz-Meta-") || name == "Content-Type" && values[0] != defaultContentType {
			lines.WriteString(name + ":" + strings.Join(values, ",") + "\n")
		}
	}
	return lines.String()
}

const defaultContentType = "application/octet-stream"

func headerOf(o disk.Object) http.Header {
	header := http.Header{
		"Etag": {o.ETag}, "Last-Modified": {o.Modified.Format(http.TimeFormat)},
		"Content-Type": {defaultContentType}, "Accept-Ranges": {"bytes"},
	}
	for line := range strings.Lines(o.Metadata) {
		name, value, _ := strings.Cut(strings.TrimSuffix(line, "\n"), ":")
		header[name] = []string{value}
	}
	return header
}

// getObject serves HEAD too.
func (s *server) getObject(r *request) (action, error) {
	return action{run: func() (reply, error) {
		object, err := s.disk.Open(r.key)
		if err != nil {
			return reply{}, err
		}
		answer := reply{header: headerOf(object.Object), source: object}
		match, noneMatch := quoted(r.Header.Get("If-Match")), quoted(r.Header.Get("If-None-Match"))
		offset, length, partial := parseRange(r.Header.Get("Range"), object.Size)
		switch {
		case match != "" && match != "*" && match != object.ETag:
			return answer, disk.ErrPrecondition
		case noneMatch == "*" || noneMatch == object.ETag:
			answer.status = http.StatusNotModified
			return answer, nil
		case partial && length == 0:
			return answer, fail(http.StatusRequestedRangeNotSatisfiable, "InvalidRange", "the range lies outside the object")
		case partial:
			answer.status = http.StatusPartialContent
			answer.header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", offset, offset+length-1, object.Size))
		}
		answer.length = length
		if r.op == Get {
			answer.body = func(w io.Writer) error { return object.Copy(w, offset, length) }
		}
		return answer, nil
	}}, nil
}

// parseRange returns the part of an object that a Range header asks for. Like S3,
// it ignores a header that is malformed or has several ranges.
func parseRange(header string, size int64) (offset, length int64, partial bool) {
	span, inBytes := strings.CutPrefix(header, "bytes=")
	firstText, lastText, dashed := strings.Cut(span, "-")
	first, firstErr := strconv.ParseUint(firstText, 10, 63)
	last, lastErr := strconv.ParseUint(lastText, 10, 63)
	switch offset = min(int64(first), size); {
	case !inBytes || !dashed:
	case firstText == "" && lastErr == nil:
		length = min(int64(last), size)
		return size - length, length, true
	case firstErr == nil && lastText == "":
		return offset, size - offset, true
	case firstErr == nil && lastErr == nil && first <= last:
		return offset, min(int64(last), size-1) + 1 - offset, true
	}
	return 0, size, false
}

func (s *server) deleteObject(r *request) (action, error) {
	if r.Header.Get("If-Match") != "" {
		return action{}, unsupported("conditional deletion")
	}
	return action{writes: []string{r.key}, run: func() (reply, error) {
		return reply{status: http.StatusNoContent}, s.disk.Delete(r.writer(), r.key)
	}}, nil
}
