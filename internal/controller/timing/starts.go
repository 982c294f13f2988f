package timing

import "time"

// StartTurn is the longest that a node which is starting keeps other fleets' starts waiting. One that takes longer is more likely stuck than busy.
const StartTurn = 5 * time.Second
