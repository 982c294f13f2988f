// Package sluiceazure lets an app run on a cluster whose store is Azure Blob Storage. Import it for its effect:
//
//	import _ "sluice.dev/sluice/sluiceazure"
//
// The app still runs on every other cluster that it did.
package sluiceazure

import _ "sluice.dev/sluice/internal/base/bucket/azure" // It registers itself.
