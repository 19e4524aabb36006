package actor

// Marks is a short list of digests, each of a key, a host or a handle.
type Marks string
