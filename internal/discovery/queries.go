package discovery

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"net/netip"
	"sync"
	"time"

	"lirra.example/lirra/internal/identity"
)

// The paths at which an operator asks for a Report, and at which a gateway exchanges its answers for further queries.
const (
	ReportPath  = "/v1/report"
	QueriesPath = "/v1/queries"
)

// QueryID identifies a ReportQuery at one directory.
type QueryID uint64

// QueryPoll is a gateway's request at QueriesPath.
type QueryPoll struct {
	Answers map[QueryID]Report `json:"answers,omitempty"`
	// Sources are the gateway's own, and SourceCursor is that of the last response.
	Sources      []netip.Addr `json:"sources,omitempty"`
	SourceCursor SourceCursor `json:"source_cursor,string"`
}

// QueryBatch answers a QueryPoll.
type QueryBatch struct {
	Queries map[QueryID]ReportQuery `json:"queries,omitempty"`
	SourceUpdate
}

// answerQueries polls one directory for queries and for the other gateways' sources until ctx ends.
func (p Publisher) answerQueries(ctx context.Context, replica *Replica) {
	defer replica.Close()
	call := repeatedCall{replica: replica, holdDuration: IntroductionPollDuration}
	for poll := (QueryPoll{Answers: map[QueryID]Report{}}); p.BuildReport != nil && ctx.Err() == nil; {
		if p.ListOwnSources != nil {
			poll.Sources = p.ListOwnSources()
		}
		var batch QueryBatch
		if exchangeJSON(ctx, call.send, QueriesPath+p.instanceQuery, poll, &batch) != nil {
			sleep(ctx, PushInterval)
			continue
		}
		clear(poll.Answers)
		for id, query := range batch.Queries {
			poll.Answers[id] = p.BuildReport(query)
		}
		if poll.SourceCursor = batch.Cursor; p.AllSources != nil {
			for gateway, addresses := range batch.Sources {
				p.AllSources.SetSources(gateway, addresses)
			}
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
		report, err = fetchLargestReport(ctx, manifest, key, query)
		if refusal, isRefusal := errors.AsType[*StatusError](err); !isRefusal || refusal.Code != http.StatusForbidden {
			break
		}
	}
	return report, err
}

// ReportTimeout is how long a directory waits for the gateways' answers to a query. It covers a round trip of 3 s.
const ReportTimeout = 5 * time.Second

// fetchLargestReport asks further directories if a report lacks gateways, which may reach only those.
// Once a report has any gateway, it waits at most minorityDelay. After an empty report it also
// leaves each directory ReportTimeout from its first attempt, or from its handshake.
func fetchLargestReport(ctx context.Context, manifest *identity.Manifest, key ed25519.PrivateKey, query ReportQuery) (Report, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	var largest *Report
	isTried, lastStartTime := map[int]bool{}, time.Now()
	recordStart := func(index int, isConnected bool) {
		mutex.Lock()
		defer mutex.Unlock()
		if isConnected || !isTried[index] {
			isTried[index], lastStartTime = true, time.Now()
		}
	}
	cancelAfterTimeout := func() {
		defer cancel()
		for delay := minorityDelay; delay > 0 && sleep(ctx, delay); {
			mutex.Lock()
			delay = ReportTimeout + minorityDelay - time.Since(lastStartTime)
			mutex.Unlock()
		}
	}
	report, err := hedgeRequest(ctx, rand.Perm(len(manifest.Directories)), func(ctx context.Context, index int) (report Report, err error) {
		recordStart(index, false)
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { recordStart(index, true) }})
		entry := manifest.Directories[index]
		replica := NewReplica(entry, BuildOperatorAuthorization(key, entry.SigningKey), nil)
		defer replica.Close()
		if err = exchangeJSON(ctx, replica.Call, ReportPath, query, &report); err != nil || len(report.Gateways) >= len(manifest.Gateways) {
			return report, err
		}
		if len(report.Gateways) > 0 {
			time.AfterFunc(minorityDelay, cancel)
		} else {
			go cancelAfterTimeout()
		}
		mutex.Lock()
		defer mutex.Unlock()
		if largest == nil || len(report.Gateways) > len(largest.Gateways) {
			largest = new(report)
		}
		return report, errors.New("the report lacks gateways")
	}, func(error) bool { return false })
	mutex.Lock()
	defer mutex.Unlock()
	if err != nil && largest != nil {
		return *largest, nil
	}
	return report, err
}
