package bucket

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/sts"
)

const (
	defaultSessionSeconds = 3600
	// AWS refuses a longer session to a caller that is itself a role.
	chainedSessionSeconds = 3600
)

// STS names a role that may use the bucket, and that the cluster's credentials may assume.
type STS struct {
	// Endpoint is a URL such as https://sts.us-east-1.amazonaws.com.
	Endpoint string `json:"endpoint"`
	RoleARN  string `json:"roleArn"`
	// SessionSeconds is one hour if zero. The role's own maximum, 12 hours at most, bounds it.
	SessionSeconds int32 `json:"sessionSeconds,omitempty"`
}

// Session returns how long an untrusted program's credentials last, or zero if they do not lapse.
func (c Config) Session() time.Duration {
	s := c.STS
	if s.RoleARN == "" {
		return 0
	}
	seconds := cmp.Or(s.SessionSeconds, defaultSessionSeconds)
	// A provider's credentials may be those of a role at any renewal.
	if c.Credentials == FromAWS || c.SessionToken != "" {
		seconds = min(seconds, chainedSessionSeconds)
	}
	return time.Duration(seconds) * time.Second
}

// assumeRole gives issued the credentials of a session that reaches only its prefix.
func assumeRole(ctx context.Context, root *client, issued Config) (Config, error) {
	settings := root.config.STS
	if settings.Endpoint == "" {
		return Config{}, fmt.Errorf("%w: it has no endpoint", ErrCannotLimit)
	}
	policy, err := sessionPolicy(settings.RoleARN, issued.Bucket, issued.Prefix)
	if err != nil {
		return Config{}, err
	}
	transport := newTransport(Config{CA: root.config.CA, Proxies: root.config.Proxies, Dial: root.config.Dial}, 1)
	defer transport.CloseIdleConnections()
	// A redirect would carry the signed request and its session token elsewhere, and the credentials would come from there.
	direct := &http.Client{Transport: transport, CheckRedirect: followNone}
	reply, err := sts.New(sts.Options{
		BaseEndpoint: &settings.Endpoint,
		Region:       issued.Region,
		Credentials:  root.config.provider(),
		HTTPClient:   direct,
		HTTPSignerV4: root.endpoints[0], // It has learnt how wrong this host's clock is.
		Retryer:      aws.NopRetryer{},
	}).AssumeRole(ctx, &sts.AssumeRoleInput{
		RoleArn:         &settings.RoleARN,
		RoleSessionName: aws.String("sluice-preview"),
		DurationSeconds: aws.Int32(int32(root.config.Session().Seconds())),
		Policy:          &policy,
	})
	if r := rejectionOf(err); r != nil && (r.Code == "PackedPolicyTooLarge" || strings.Contains(r.Message, "sts:TagSession")) {
		return Config{}, fmt.Errorf("%w while the controllers' session has tags. Under EKS Pod Identity, give their association --disable-session-tags: %w", ErrCannotLimit, r)
	} else if err != nil {
		return Config{}, fmt.Errorf("assume %s: %w", settings.RoleARN, err)
	}
	session := reply.Credentials
	if session == nil {
		return Config{}, fmt.Errorf("assume %s: the reply has no credentials", settings.RoleARN)
	}
	issued.AccessKey, issued.SecretKey = aws.ToString(session.AccessKeyId), aws.ToString(session.SecretAccessKey)
	issued.SessionToken, issued.Credentials = aws.ToString(session.SessionToken), ""
	return issued, nil
}

type statement struct {
	Effect    string
	Action    []string
	Resource  string
	Condition map[string]map[string]string `json:",omitempty"`
}

// sessionPolicy allows the objects under prefix, and listing them.
func sessionPolicy(roleARN, bucket, prefix string) (string, error) {
	role := strings.Split(roleARN, ":")
	if len(role) < 6 || role[0] != "arn" {
		return "", fmt.Errorf("%w: %q is not a role's ARN", ErrCannotLimit, roleARN)
	}
	if strings.ContainsAny(bucket+prefix, "*?$") {
		return "", fmt.Errorf("%q would be a pattern in a policy, not a prefix", bucket+"/"+prefix)
	}
	// Other servers name their roles as they like, and their buckets as Amazon's main partition does.
	partition := "aws"
	if strings.HasPrefix(role[1], "aws-") {
		partition = role[1]
	}
	arn := "arn:" + partition + ":s3:::" + bucket
	policy, err := json.Marshal(struct {
		Version   string
		Statement []statement
	}{"2012-10-17", []statement{
		{"Allow", []string{"s3:GetObject", "s3:PutObject", "s3:DeleteObject"}, arn + "/" + prefix + "*", nil},
		{"Allow", []string{"s3:ListBucket"}, arn, map[string]map[string]string{"StringLike": {"s3:prefix": prefix + "*"}}},
	}})
	return string(policy), err
}
