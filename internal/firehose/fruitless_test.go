package firehose

import "testing"

func TestConnectionsThatEndWithoutAFrameDoNotCountAsWorking(t *testing.T) {
	r := newRelay(t)
	s := startSource(t, r)
	await(t, s, "a connection", Status.Works)
	await(t, s, "two to end", func(st Status) bool {
		if st.Connected {
			r.do(r.disconnect)
		}
		return st.Fruitless >= 2
	})
	await(t, s, "doubt", func(st Status) bool { return st.Connected && !st.Works() })
	await(t, s, "a frame", func(st Status) bool { r.emit(1); return st.Works() })
}

func TestAStreamOfUnreadableFramesDoesNotCountAsWorking(t *testing.T) {
	r := newRelay(t)
	s, _ := following(t, r)
	r.do(func() {
		for range 8 {
			r.seq++
			r.log = append(r.log, event{r.seq, -1, []byte("junk")})
		}
	})
	await(t, s, "doubt", func(st Status) bool { return st.Connected && st.Unreadable >= 8 && !st.Works() })
	r.emit(1)
	await(t, s, "a frame", Status.Works)
}

func TestASeqBeyondTheProtocolsLimitIsRead(t *testing.T) {
	const start = 1 << 58
	r := newRelay(t)
	r.do(func() { r.seq = start; r.add(20) })
	lead(t, startSource(t, r), 0, start+1).requireExact(r, start+1)
}
