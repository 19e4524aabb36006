package store

import "iter"

const (
	// readAheadRecords is the size from which a copy is worth a second core: 15 ms of work.
	readAheadRecords = 10_000
	// readAheadBytes is how much that core hands over at a time.
	readAheadBytes = 256 << 10
)

// readAhead runs rows on a goroutine of its own, which has ended when the loop does.
func readAhead(rows iter.Seq2[row, error]) iter.Seq2[row, error] {
	return func(yield func(row, error) bool) {
		batches, stop := make(chan []row, 2), make(chan struct{})
		var failure error // set before batches is closed
		go func() {
			defer close(batches)
			var batch []row
			size := 0
			for r, err := range rows {
				if failure = err; err != nil {
					break
				}
				if batch, size = append(batch, r), size+len(r.key)+len(r.value); size < readAheadBytes {
					continue
				}
				select {
				case <-stop:
					return
				default:
					batches <- batch
					batch, size = make([]row, 0, len(batch)*9/8), 0
				}
			}
			batches <- batch
		}()
		defer func() {
			close(stop)
			for range batches {
			}
		}()
		for batch := range batches {
			for _, r := range batch {
				if !yield(r, nil) {
					return
				}
			}
		}
		if failure != nil {
			yield(row{}, failure)
		}
	}
}
