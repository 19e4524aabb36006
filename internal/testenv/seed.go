package testenv

import (
	"cmp"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// seedVariable moves every random test to other seeds.
const seedVariable = "ATMIRROR_TEST_SEED"

// Seed returns a random test's seed, or the first of its seeds. That is 1 unless ATMIRROR_TEST_SEED names another.
func Seed(t testing.TB) uint64 {
	t.Helper()
	seed, err := strconv.ParseUint(cmp.Or(os.Getenv(seedVariable), "1"), 10, 64)
	require.NoError(t, err, seedVariable)
	return seed
}

// Rand returns numbers that follow from [Seed] and the test's name. Goroutines may share it.
func Rand(t testing.TB) *rand.Rand {
	t.Helper()
	return rand.New(&sharedSource{source: rand.NewPCG(Seed(t), uint64(crc32.ChecksumIEEE([]byte(t.Name()))))})
}

type sharedSource struct {
	mu     sync.Mutex
	source rand.Source
}

func (s *sharedSource) Uint64() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.source.Uint64()
}
