package timing

import "time"

// WarmUp is how long a new process may be filling caches and compiling its code. Load that its requests do not explain grows no fleet until then.
const WarmUp = 30 * time.Second
