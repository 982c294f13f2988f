// Package sluicegcs lets an app run on a cluster whose store is Google Cloud Storage. Import it for its effect:
//
//	import _ "sluice.dev/sluice/sluicegcs"
//
// The app still runs on every other cluster that it did.
package sluicegcs

import _ "sluice.dev/sluice/internal/base/bucket/gcs" // It registers itself.
