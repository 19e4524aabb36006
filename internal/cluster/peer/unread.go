package peer

// MaxUnread is how much of a stream of bytes a node holds for a reader that is slow.
const MaxUnread = window + writeChunk
