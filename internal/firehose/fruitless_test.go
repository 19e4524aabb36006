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
