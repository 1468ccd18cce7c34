package contact

import (
	"bytes"
	"slices"
	"sync"
	"time"
)

const (
	// exchangeLifetime exceeds a sender's exchangeTimeout.
	exchangeLifetime = 30 * time.Second
	// maxExchangeBytes bounds the memory of all exchanges. Each counts exchangeOverhead besides its response.
	maxExchangeBytes = 64 << 20
	exchangeOverhead = 1 << 10
)

// dnsExchange is one request that arrives in fragments, and its response.
type dnsExchange struct {
	id        exchangeID
	expiresAt time.Time
	fragments [][]byte
	// getResponse is nil until all fragments have arrived. It opens the request at its first call, because resolvers repeat queries.
	getResponse func() []byte
	byteCount   int
}

// exchangeTable holds the recent exchanges of a DNSServer. It is safe for concurrent use.
type exchangeTable struct {
	answerRequest func(sealed []byte) []byte

	mutex     sync.Mutex
	byID      map[exchangeID]*dnsExchange
	byAge     []*dnsExchange
	byteCount int
}

// answerQuery returns the content of the TXT record for query.
func (t *exchangeTable) answerQuery(now time.Time, query dnsQuery) []byte {
	var response []byte
	if getResponse := t.addQuery(now, query); getResponse != nil {
		response = getResponse()
	}
	if query.fragmentCount > 0 {
		return buildAnswer(response, 0)
	}
	return buildAnswer(response, query.index)
}

func (t *exchangeTable) addQuery(now time.Time, query dnsQuery) (getResponse func() []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for len(t.byAge) > 0 && (t.byteCount > maxExchangeBytes || now.After(t.byAge[0].expiresAt)) {
		oldest := t.byAge[0]
		delete(t.byID, oldest.id)
		t.byAge[0], t.byAge, t.byteCount = nil, t.byAge[1:], t.byteCount-oldest.byteCount
	}
	exchange := t.byID[query.exchange]
	if exchange == nil && query.fragmentCount == 0 {
		return nil
	} else if exchange == nil {
		exchange = &dnsExchange{id: query.exchange, expiresAt: now.Add(exchangeLifetime), fragments: make([][]byte, query.fragmentCount), byteCount: exchangeOverhead}
		t.byID[exchange.id], t.byAge, t.byteCount = exchange, append(t.byAge, exchange), t.byteCount+exchangeOverhead
	}
	if exchange.getResponse == nil && query.fragmentCount == len(exchange.fragments) {
		if exchange.fragments[query.index] = query.fragment; !slices.ContainsFunc(exchange.fragments, func(fragment []byte) bool { return fragment == nil }) {
			exchange.getResponse = sync.OnceValue(func() []byte { return t.buildResponse(exchange) })
		}
	}
	return exchange.getResponse
}

func (t *exchangeTable) buildResponse(exchange *dnsExchange) []byte {
	response := t.answerRequest(bytes.Join(exchange.fragments, nil))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byID[exchange.id] == exchange {
		exchange.byteCount, t.byteCount = exchange.byteCount+len(response), t.byteCount+len(response)
	}
	return response
}
