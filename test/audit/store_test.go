package audit

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"sluice.dev/sluice/internal/bench/rig"
)

// askStore makes one call to the cluster's own store. What is not there is empty.
func (a *auditor) askStore(method, path, body string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	r, err := http.NewRequestWithContext(ctx, method, a.store.Endpoints[0]+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	sum := fmt.Sprintf("%x", hash([]byte(body)))
	r.Header.Set("X-Amz-Content-Sha256", sum)
	key := aws.Credentials{AccessKeyID: a.store.AccessKey, SecretAccessKey: a.store.SecretKey}
	if err := v4.NewSigner().SignHTTP(ctx, key, r, sum, "s3", a.store.Region, time.Now()); err != nil {
		return nil, err
	}
	response, err := a.http.Do(r)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	switch {
	case response.StatusCode == http.StatusNotFound && method == http.MethodGet:
		return nil, nil
	case response.StatusCode >= http.StatusMultipleChoices:
		return nil, errors.New(response.Status)
	}
	return io.ReadAll(response.Body)
}

// readStore outlasts faults.
func (a *auditor) readStore(path string) []byte {
	data, err := rig.Poll(a.Context(), func() ([]byte, error) { return a.askStore(http.MethodGet, "/"+a.store.Bucket+path, "") }, func([]byte) bool { return true })
	if err != nil {
		a.t.Errorf("cannot read %s: %v", path, err)
	}
	return data
}

type object struct {
	Key  string
	Size int
}

func (a *auditor) objects() (all []object) {
	for after := ""; ; after = all[len(all)-1].Key {
		var page struct {
			IsTruncated bool
			Contents    []object
		}
		if err := xml.Unmarshal(a.readStore("?list-type=2&start-after="+url.QueryEscape(after)), &page); err != nil {
			a.t.Errorf("cannot list the store: %v", err)
		}
		if all = append(all, page.Contents...); !page.IsTruncated {
			return all
		}
	}
}

// matches says which of some texts are in a name or its data.
func matches(name string, data []byte, texts []string) (found []string) {
	for _, text := range texts {
		if strings.Contains(name, text) || bytes.Contains(data, []byte(text)) {
			found = append(found, name+" has "+text)
		}
	}
	return found
}

// searchObjects reads the store's small objects, which it keeps in its index. The others are files.
func (a *auditor) searchObjects(texts ...string) (found []string) {
	var mu sync.Mutex
	var readers sync.WaitGroup
	turns := make(chan struct{}, 32)
	for _, o := range a.objects() {
		turns <- struct{}{}
		readers.Go(func() {
			defer func() { <-turns }()
			var data []byte
			if o.Size <= 1<<20 {
				data = a.readStore("/" + o.Key)
			}
			mu.Lock()
			defer mu.Unlock()
			found = append(found, matches(o.Key, data, texts)...)
		})
	}
	readers.Wait()
	return found
}

// searchFiles reads all that the cluster has on disk, but for its programs and the store's index, which a purge does not reach.
func (a *auditor) searchFiles(texts ...string) (found []string) {
	// In a lab the store has another name, and the audit keeps earlier copies of the hosts' disks.
	skipped := []string{"store-1/index", "store/index"}
	for host := range hosts {
		skipped = append(skipped, fmt.Sprintf("host-%d.old", host+1))
	}
	_ = filepath.WalkDir(a.Rig.Dir, func(path string, _ fs.DirEntry, _ error) error {
		if slices.Contains(skipped, strings.TrimPrefix(path, a.Rig.Dir+"/")) {
			return fs.SkipDir
		}
		if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() && info.Mode()&0o100 == 0 {
			data, _ := os.ReadFile(path) // It may have just been deleted.
			found = append(found, matches(path, data, texts)...)
		}
		return nil
	})
	return found
}
