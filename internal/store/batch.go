package store

import (
	"encoding/base64"
	"encoding/xml"
	"net/http"
	"net/url"
	"strconv"

	"sluice.dev/sluice/internal/store/disk"
)

// keysPerBatch bounds a page of a listing, and a deletion.
const keysPerBatch = 1000

type listedObject struct {
	Key, LastModified, ETag string
	Size                    int64
	StorageClass            string
}

type listedFolder struct{ Prefix string }

type listing struct {
	XMLName               xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListBucketResult"`
	Name, Prefix          string
	Delimiter             string `xml:",omitempty"`
	EncodingType          string `xml:",omitempty"`
	MaxKeys, KeyCount     int
	IsTruncated           bool
	NextContinuationToken string `xml:",omitempty"`
	Contents              []listedObject
	CommonPrefixes        []listedFolder
}

func parseListing(query url.Values) (disk.Query, error) {
	q := disk.Query{Prefix: query.Get("prefix"), Delimiter: query.Get("delimiter"), Limit: keysPerBatch}
	if query.Has("max-keys") {
		limit, err := strconv.Atoi(query.Get("max-keys"))
		if err != nil || limit < 0 {
			return q, invalid("max-keys must be a whole number")
		}
		q.Limit = min(limit, keysPerBatch)
	}
	if token := query.Get("continuation-token"); token != "" {
		from, err := base64.RawURLEncoding.DecodeString(token)
		if err != nil {
			return q, invalid("the continuation token is not one of this store's")
		}
		q.From = string(from)
	} else if after := query.Get("start-after"); after != "" {
		q.From = after + "\x00"
	}
	return q, nil
}

func (s *server) listObjects(r *request) (action, error) {
	q, err := parseListing(r.query)
	if err != nil {
		return action{}, err
	} else if !r.who.reaches(q.Prefix) {
		return action{}, errOutside
	}
	return action{run: func() (reply, error) {
		page, err := s.disk.List(q)
		if err != nil {
			return reply{}, err
		}
		result := listing{Name: s.config.Bucket, MaxKeys: q.Limit, KeyCount: len(page.Objects) + len(page.Folders)}
		encode := func(text string) string { return text }
		if r.query.Get("encoding-type") == "url" {
			result.EncodingType, encode = "url", url.QueryEscape
		}
		result.Prefix, result.Delimiter = encode(q.Prefix), encode(q.Delimiter)
		if page.Next != "" && q.Limit > 0 {
			result.IsTruncated, result.NextContinuationToken = true, base64.RawURLEncoding.EncodeToString([]byte(page.Next))
		}
		for _, o := range page.Objects {
			result.Contents = append(result.Contents, listedObject{encode(o.Key), o.Modified.Format("2006-01-02T15:04:05.000Z"), o.ETag, o.Size, "STANDARD"})
		}
		for _, folder := range page.Folders {
			result.CommonPrefixes = append(result.CommonPrefixes, listedFolder{encode(folder)})
		}
		return document(http.StatusOK, result)
	}}, nil
}

type deletedKey struct {
	Key     string
	Code    string `xml:",omitempty"`
	Message string `xml:",omitempty"`
}

type deletion struct {
	XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ DeleteResult"`
	Deleted []deletedKey
	Error   []deletedKey
}

// deleteObjects judges each key by itself, as S3 does.
func (s *server) deleteObjects(r *request) (action, error) {
	data, err := readDocument(r.Request)
	if err != nil {
		return action{}, err
	}
	var order struct {
		Quiet  bool
		Object []struct{ Key, ETag string }
	}
	if xml.Unmarshal(data, &order) != nil || len(order.Object) == 0 || len(order.Object) > keysPerBatch {
		return action{}, fail(http.StatusBadRequest, "MalformedXML", "a deletion names 1 to 1000 keys")
	}
	var keys []string
	var result deletion
	for _, object := range order.Object {
		if object.ETag != "" {
			return action{}, unsupported("conditional deletion")
		}
		if err := checkKey(r.who, object.Key); err != nil {
			f := failureOf(err)
			result.Error = append(result.Error, deletedKey{object.Key, f.Code, f.Message})
			continue
		}
		keys = append(keys, object.Key)
		if !order.Quiet {
			result.Deleted = append(result.Deleted, deletedKey{Key: object.Key})
		}
	}
	r.key = order.Object[0].Key
	return action{writes: keys, run: func() (reply, error) {
		if err := s.disk.Delete(r.writer(), keys...); err != nil {
			return reply{}, err
		}
		return document(http.StatusOK, result)
	}}, nil
}
