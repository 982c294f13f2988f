package bucket

import (
	"context"
	"fmt"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// VersionProbe finds out whether a bucket keeps what is deleted from it.
type VersionProbe struct{ client *client }

// NewVersionProbe makes no request.
func NewVersionProbe(c Config) (VersionProbe, error) {
	client, err := newClient(c)
	return VersionProbe{client}, err
}

// KeepsVersions makes one attempt. It stores an empty object and deletes it: if the bucket's versioning is on or
// suspended, S3 answers that it has added a delete marker. GetBucketVersioning would need a permission that nothing else does.
func (p VersionProbe) KeepsVersions(ctx context.Context) (bool, error) {
	c := p.client
	key := c.config.Prefix + ProbeKey + "-versions"
	if d := c.driven; d != nil {
		keeps, err := d.driver.KeepsVersions(ctx, key)
		return keeps, d.explain(key, err)
	}
	if _, err := c.Put(ctx, key, nil, Condition{}); err != nil {
		return false, err
	}
	reply, err := c.home(key).s3.DeleteObjects(ctx, &s3.DeleteObjectsInput{
		Bucket: &c.config.Bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: &key}}},
	}, s3.WithAPIOptions(withContentMD5))
	switch {
	case err != nil:
		return false, c.explain(key, err)
	case len(reply.Errors) > 0:
		return false, fmt.Errorf("delete %s: %s: %s", key, aws.ToString(reply.Errors[0].Code), aws.ToString(reply.Errors[0].Message))
	}
	return len(reply.Deleted) > 0 && aws.ToBool(reply.Deleted[0].DeleteMarker), nil
}
