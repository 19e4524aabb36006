package handles

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/query"
)

func TestASlowServerHoldsUpNoOtherHandleOfABatch(t *testing.T) {
	for name, joint := range map[string]bool{"one by one": false, "in one message": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const ann = "did:web:ann.example.com"
				c := NewChecker(Config{TrustFor: time.Hour, Lookup: func(_ context.Context, handle string) (string, error) {
					if handle == "slow.example.com" {
						time.Sleep(3 * time.Second)
					}
					return ann, nil
				}})
				defer c.Close()
				if joint {
					c.AskMany = func(ctx context.Context, questions []Question) map[string]query.Result[string] {
						results := map[string]query.Result[string]{}
						for i, r := range c.AnswerMany(ctx, questions, nil) {
							results[questions[i].Handle] = r
						}
						return results
					}
				}
				dids, claims := []string{ann, ann, "did:web:bob.example.com", ann}, []string{"slow.example.com", "Ann.example.com", "ann.example.com", ""}
				began := time.Now()
				require.Equal(t, []Verdict{Unchecked, Verified, Invalid, Invalid}, c.CheckMany(t.Context(), dids, claims))
				require.Equal(t, manyPatience, time.Since(began))
				time.Sleep(3 * time.Second)
				require.Equal(t, Verified, c.CheckMany(t.Context(), dids, claims)[0])
			})
		})
	}
}
