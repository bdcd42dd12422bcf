package stats

// Stage is a part of a command's time in the node. Each command passes Unread, Queued, one of the next three, and Replying.
type Stage int

const (
	// Unread lasts from a command's arrival until it is admitted.
	Unread Stage = iota
	// Queued lasts until a step takes it.
	Queued
	// Reading and Writing are its owner's round, if that is this node. Forwarded is the way to another, its round and the way back.
	Reading
	Writing
	Forwarded
	// Replying lasts until a worker takes the reply up.
	Replying
)

// StageNames are the labels of the metric.
var StageNames = [...]string{Unread: "unread", Queued: "queued", Reading: "read", Writing: "write", Forwarded: "forwarded", Replying: "replying"}

// StageEvery is the number of requests of which one has its stages timed.
const StageEvery = 16

// ByStage is indexed by Stage.
type ByStage [len(StageNames)]Histogram
