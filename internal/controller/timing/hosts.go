package timing

import "time"

// HostExpiry is how long a host must have been silent to one leader before it is forgotten. A host that returns later joins again.
const HostExpiry = 24 * time.Hour
