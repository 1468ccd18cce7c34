package discovery

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"

	"lirra.example/lirra/internal/identity"
)

// The paths at which an operator asks for a Report, and at which a gateway exchanges its answers for further queries.
const (
	ReportPath  = "/v1/report"
	QueriesPath = "/v1/queries"
)

// QueryID identifies a ReportQuery at one directory.
type QueryID uint64

// answerQueries polls one directory for queries until ctx ends.
func (p Publisher) answerQueries(ctx context.Context, replica *Replica) {
	defer replica.Close()
	poll := repeatedCall{replica: replica, holdDuration: IntroductionPollDuration}
	for answers := map[QueryID]Report{}; p.BuildReport != nil && ctx.Err() == nil; {
		var queries map[QueryID]ReportQuery
		if exchangeJSON(ctx, poll.send, QueriesPath+p.instanceQuery, answers, &queries) != nil {
			sleep(ctx, PushInterval)
		}
		clear(answers)
		for id, query := range queries {
			answers[id] = p.BuildReport(query)
		}
	}
}

func exchangeJSON(ctx context.Context, send func(ctx context.Context, method, path string, body []byte) ([]byte, error), path string, request, response any) error {
	content, err := json.Marshal(request)
	if err == nil {
		content, err = send(ctx, http.MethodPost, path, content)
	}
	if err != nil {
		return err
	}
	return json.Unmarshal(content, response)
}

// FetchReport asks one of manifest's directories, which asks the gateways. One of keys must be an operator key.
func FetchReport(ctx context.Context, manifest *identity.Manifest, keys []ed25519.PrivateKey, query ReportQuery) (Report, error) {
	if len(manifest.Directories) == 0 {
		return Report{}, errNoDirectory
	}
	report, err := Report{}, errors.New("the state directory has neither the policy key nor the root key")
	for _, key := range keys {
		report, err = hedgeRequest(ctx, rand.Perm(len(manifest.Directories)), func(ctx context.Context, index int) (report Report, err error) {
			entry := manifest.Directories[index]
			replica := NewReplica(entry, BuildOperatorAuthorization(key, entry.SigningKey), nil)
			defer replica.Close()
			err = exchangeJSON(ctx, replica.Call, ReportPath, query, &report)
			return report, err
		}, func(error) bool { return false })
		if refusal, isRefusal := errors.AsType[*StatusError](err); !isRefusal || refusal.Code != http.StatusForbidden {
			break
		}
	}
	return report, err
}
