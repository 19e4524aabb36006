package cli

import (
	"encoding/csv"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

// A list that is misread erases the wrong person, or spares one. Notes that look like entries may get a file refused, but never misread.
func TestARandomListOfExclusionsIsReadAsMeantOrRefused(t *testing.T) {
	plain := []string{"", "court order", "see https://tickets.example/4?a=1", `she said "no"`, "first line\nsecond line", "a, b; c", "case #12", "status unclear", "5\" disk"}
	tricky := []string{verifytest.DID(99), "erased", "blocked,https://other.example", "x\nerased," + verifytest.DID(98), `"`, "#", "alice.example", "\t"}
	path := filepath.Join(t.TempDir(), "list.csv")
	for seed := range uint64(9000) {
		rng := rand.New(rand.NewPCG(seed, 1))
		isTricky, byHand := seed%3 > 0, seed%3 == 2
		titles := []string{"status", oneOf(rng, "name", "Name", "did"), "note", "reason"}[:2+rng.IntN(3)]
		order := rng.Perm(len(titles))
		var text strings.Builder
		w := csv.NewWriter(&text)
		w.Comma, w.UseCRLF = oneOf(rng, ',', ';', '\t'), rng.IntN(2) == 0
		write := func(cells []string) {
			row := make([]string, len(order))
			for i, from := range order {
				row[i] = cells[from]
			}
			if byHand { // Nothing is quoted, so a note must keep to its line and its cell.
				for i := range row {
					row[i] = strings.NewReplacer("\n", " ", string(w.Comma), " ").Replace(row[i])
				}
				text.WriteString(strings.Join(row, string(w.Comma)) + "\n")
			} else {
				require.NoError(t, w.WriteAll([][]string{row}))
			}
		}
		write(titles)
		var want query.Exclusions
		for i := range 1 + rng.IntN(4) {
			cells := []string{oneOf(rng, "erased", "untracked", "blocked"), verifytest.DID(i + 1), "", ""}
			switch {
			case cells[0] == "erased":
				want.Erased = append(want.Erased, cells[1])
			case cells[0] == "untracked":
				want.Untracked = append(want.Untracked, cells[1])
			case titles[1] == "did" || rng.IntN(2) == 0:
				want.Blocked = append(want.Blocked, cells[1])
			default:
				cells[1] = fmt.Sprintf("https://pds%d.example", i)
				want.BlockedHosts = append(want.BlockedHosts, cells[1])
			}
			for at := 2; at < 4; at++ {
				if cells[at] = oneOf(rng, plain...); isTricky && rng.IntN(2) == 0 {
					cells[at] = oneOf(rng, tricky...)
				}
			}
			write(cells)
		}
		require.NoError(t, os.WriteFile(path, []byte(text.String()), 0o600))
		if got, err := readExclusions(path); err == nil || !isTricky {
			require.NoError(t, err, "seed %d:\n%s", seed, &text)
			require.Equal(t, want, got, "seed %d:\n%s", seed, &text)
		}
	}
}

func oneOf[T any](rng *rand.Rand, all ...T) T { return all[rng.IntN(len(all))] }
