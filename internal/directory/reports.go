package directory

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/wire"
)

type pendingQuery struct {
	discovery.ReportQuery
	// isAwaited holds the gateways that have yet to answer. done is closed when it becomes empty.
	isAwaited map[wire.GatewayID]bool
	done      chan struct{}
	answers   []discovery.Report
}

// queryBroker passes an operator's queries to the gateways' polls. Gateways
// send nothing about their users unless they are asked, and a directory keeps none of it.
type queryBroker struct {
	mutex   sync.Mutex
	queries map[discovery.QueryID]*pendingQuery
	// added is closed and replaced with each new query.
	added chan struct{}
}

func newQueryBroker() *queryBroker {
	return &queryBroker{queries: map[discovery.QueryID]*pendingQuery{}, added: make(chan struct{})}
}

// collectAnswers returns those that arrive before ctx ends.
func (b *queryBroker) collectAnswers(ctx context.Context, query *pendingQuery) []discovery.Report {
	id := discovery.QueryID(rand.Uint64())
	b.mutex.Lock()
	close(b.added)
	b.queries[id], b.added = query, make(chan struct{})
	b.mutex.Unlock()
	select {
	case <-query.done:
	case <-ctx.Done():
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.queries, id)
	return query.answers
}

// exchangeAnswers stores a gateway's answers. It returns the queries that await that gateway, and a channel that signals further ones.
func (b *queryBroker) exchangeAnswers(gateway wire.GatewayID, answers map[discovery.QueryID]discovery.Report) (map[discovery.QueryID]discovery.ReportQuery, <-chan struct{}) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	unanswered := map[discovery.QueryID]discovery.ReportQuery{}
	for id, query := range b.queries {
		switch answer, isAnswered := answers[id]; {
		case !query.isAwaited[gateway]:
		case !isAnswered:
			unanswered[id] = query.ReportQuery
		default:
			query.answers = append(query.answers, answer)
			if delete(query.isAwaited, gateway); len(query.isAwaited) == 0 {
				close(query.done)
			}
		}
	}
	return unanswered, b.added
}

// askGateways returns the answers of gateways that arrive within discovery.ReportTimeout.
func (s *Server) askGateways(ctx context.Context, query discovery.ReportQuery, gateways []wire.GatewayID) []discovery.Report {
	ctx, cancel := context.WithTimeout(ctx, discovery.ReportTimeout)
	defer cancel()
	pending := &pendingQuery{ReportQuery: query, isAwaited: map[wire.GatewayID]bool{}, done: make(chan struct{})}
	for _, gateway := range gateways {
		pending.isAwaited[gateway] = true
	}
	return s.queries.collectAnswers(ctx, pending)
}

// FetchReport asks the live gateways, and merges the answers that arrive within 5 s.
// It asks those gateways again for the ranked users, who may also use other cells.
func (s *Server) FetchReport(ctx context.Context, query discovery.ReportQuery) discovery.Report {
	var gateways []wire.GatewayID
	for _, cell := range s.cells.listSummaries() {
		gateways = append(gateways, cell.Gateway)
	}
	if len(gateways) == 0 {
		return discovery.Report{}
	}
	answers := s.askGateways(ctx, query, gateways)
	report := discovery.MergeReports(query, answers...)
	sharedUsers := findSharedUsers(answers, query.Limit)
	if ranked := append(listUserIDs(report.HeaviestUsers), sharedUsers...); len(answers) > 1 && len(ranked) > 0 {
		details := discovery.ReportQuery{Users: ranked}
		rows := discovery.MergeReports(details, s.askGateways(ctx, details, report.Gateways)...).Users
		report.HeaviestUsers = replaceWithSums(report.HeaviestUsers, ranked, rows)
		report.SharedUsers = replaceWithSums(report.SharedUsers, sharedUsers, rows)
		report = discovery.MergeReports(query, report)
	}
	return report
}

func (r *apiRequest) readJSON(maxSize int64, value any) error {
	body, err := r.readBody(maxSize)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, value)
}

func (s *Server) answerReportRequest(ctx context.Context, request *apiRequest) ([]byte, error) {
	if !s.isOperator(request) {
		return nil, errUnauthorized
	}
	var query discovery.ReportQuery
	if err := request.readJSON(discovery.MaxRequestSize, &query); err != nil {
		return nil, err
	}
	if query.Limit < 0 || max(query.Limit, len(query.Users)) > discovery.MaxReportLength {
		return nil, fmt.Errorf("the limit and the number of users must be 0 to %d", discovery.MaxReportLength)
	}
	return json.Marshal(s.FetchReport(ctx, query))
}

// pollQueries holds each request but a gateway's first until a query awaits it, for at most discovery.IntroductionPollDuration.
func (s *Server) pollQueries(ctx context.Context, request *apiRequest) ([]byte, error) {
	gateway, err := s.identifyPoller(request)
	if err != nil {
		return nil, err
	}
	var poll discovery.QueryPoll
	if err := request.readJSON(discovery.MaxTableSize, &poll); err != nil {
		return nil, err
	}
	s.sources.SetSources(gateway, poll.Sources)
	queries, added := s.queries.exchangeAnswers(gateway, poll.Answers)
	if len(queries) == 0 && poll.SourceCursor != 0 {
		select {
		case <-added:
			queries, _ = s.queries.exchangeAnswers(gateway, nil)
		case <-ctx.Done():
		case <-time.After(discovery.IntroductionPollDuration):
		}
	}
	return json.Marshal(discovery.QueryBatch{Queries: queries, SourceUpdate: s.sources.GetUpdate(poll.SourceCursor)})
}
