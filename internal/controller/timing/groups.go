package timing

import "time"

// A stay at a stage is a bake if it lasts over Bake. The fleet may then shrink, and keeps no successors running until BakeEnds before its end.
const Bake, BakeEnds = time.Hour, time.Minute
