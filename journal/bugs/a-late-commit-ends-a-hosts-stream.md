# A late commit from the relay ended a host's own stream

**Found by** `TestTheMirrorStaysLiveWhenRelaysFail/hosts'_streams_begin_ahead…`, which failed 6 runs of 24.

**Cause.** A host's owner was behind a link of 4 KB/s, so its relay seemed to work. It opened the host's stream after 5 s of silence.
Within a second the link brought one more commit, from before the silence. That counted as proof that the relay carried the host, and the stream was closed.

**Fix.** Only a commit that is under 5 s old shows that. The test then passed 32 runs of 32. A needless stream of a host with a slow clock now ends by the ordinary wait.

**Wrong guess.** I first blamed the new report that a node is behind, which holds hosts' streams back. A trace showed that no node had made one.
