package httpjson_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/httpjson"
)

func TestOnlyWhatAnotherTryMayCureIsUnavailable(t *testing.T) {
	_, noJSON := atmirror.Record("x").AppendJSON(nil)
	for want, errs := range map[int][]error{
		http.StatusBadRequest: {
			atmirror.ErrInvalid, atmirror.ErrLogGone, atmirror.ErrNotKept, atmirror.ErrInactive, atmirror.ErrNotLoaded, atmirror.ErrTooLarge, noJSON,
		},
		http.StatusNotFound:              {atmirror.ErrUnknownRepo},
		http.StatusRequestEntityTooLarge: {&http.MaxBytesError{}},
		http.StatusServiceUnavailable:    {atmirror.ErrLoading, atmirror.ErrNotFetched, context.DeadlineExceeded},
	} {
		for _, err := range errs {
			reply := httptest.NewRecorder()
			httpjson.WriteError(reply, fmt.Errorf("reading: %w", err))
			assert.Equal(t, want, reply.Code, err)
		}
	}
}
