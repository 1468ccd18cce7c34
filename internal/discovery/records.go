package discovery

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"lirra.example/lirra/internal/identity"
)

// The endpoints through which records spread. A directory answers a POST of a summary with what
// that set lacks, and merges the body of a PUT. It answers a PUT with its new summary, once its disk has the result.
const (
	SummaryPath = "/v1/summary"
	RecordsPath = "/v1/records"
	// AsyncParameter asks for the response to a PUT before the disk has the records.
	AsyncParameter = "async"
)

func parseRecordSummary(content []byte, err error) (summary identity.Summary, _ error) {
	if refusal, isRefusal := errors.AsType[*StatusError](err); isRefusal && refusal.Code == http.StatusNotFound {
		return summary, fmt.Errorf("the directory runs an earlier release, and must be upgraded first: %w", err)
	} else if err == nil {
		err = json.Unmarshal(content, &summary)
	}
	return summary, err
}

// downloadRecords returns what the set with the summary known lacks. It needs the authorization of an operator key.
func (r *Replica) downloadRecords(ctx context.Context, known identity.Summary) ([]byte, error) {
	body, _ := json.Marshal(known) // No field's encoding can fail.
	return r.Call(ctx, http.MethodPost, RecordsPath, body)
}
