package timing

import "time"

// Overload is how long a costly release stands on a share of the cells, for a shortage of processor to show as a queue.
const Overload = 2 * time.Second
