package syncx

import "iter"

// aheadBytes is how much is handed over at a time.
const aheadBytes = 256 << 10

// Ahead runs items on a goroutine of its own, which has ended when the loop does. They must stay valid.
func Ahead[T any](items iter.Seq2[T, error], bytes func(T) int) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		batches, stop := make(chan []T, 2), make(chan struct{})
		var failure error // set before batches is closed
		go func() {
			defer close(batches)
			var batch []T
			size := 0
			for r, err := range items {
				if failure = err; err != nil {
					break
				}
				if batch, size = append(batch, r), size+bytes(r); size < aheadBytes {
					continue
				}
				select {
				case <-stop:
					return
				default:
					batches <- batch
					batch, size = make([]T, 0, len(batch)*9/8), 0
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
			yield(*new(T), failure)
		}
	}
}
