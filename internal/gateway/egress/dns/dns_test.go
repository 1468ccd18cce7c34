package dns

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	dnswire "github.com/miekg/dns"
	"golang.org/x/net/dns/dnsmessage"

	"lirra.example/lirra/internal/wire"
)

var (
	originAddress = netip.MustParseAddr("192.0.2.1")
	testQuestion  = dnswire.Question{Name: "a-.example.test.", Qtype: dnswire.TypeA}
)

// buildResponse has a CNAME with a TTL of 60 s, its address, and an address of an unrelated name.
func buildResponse(request dnsmessage.Message) dnsmessage.Message {
	buildHeader := func(name string, ttl uint32) dnsmessage.ResourceHeader {
		return dnsmessage.ResourceHeader{Name: dnsmessage.MustNewName(name), Class: dnsmessage.ClassINET, TTL: ttl}
	}
	request.Response, request.Answers = true, []dnsmessage.Resource{
		{Header: buildHeader("A-.Example.test.", 60), Body: &dnsmessage.CNAMEResource{CNAME: dnsmessage.MustNewName("cdn.test.")}},
		{Header: buildHeader("other.test.", 1), Body: &dnsmessage.AResource{A: [4]byte{192, 0, 2, 9}}},
		{Header: buildHeader("cdn.test.", 300), Body: &dnsmessage.AResource{A: originAddress.As4()}},
	}
	return request
}

type editFunc = func(network, server string, response *dnsmessage.Message)

// newMockClient returns a client whose servers are in-memory pipes.
func newMockClient(edit editFunc) client {
	return client{func(_ context.Context, network, server string) (net.Conn, error) {
		local, remote := net.Pipe()
		go func() {
			encoded, _ := readDatagram(remote)
			prefixSize := map[string]int{"tcp": 2}[network]
			var request dnsmessage.Message
			if len(encoded) == 0 || request.Unpack(encoded[prefixSize:]) != nil {
				return
			}
			response := buildResponse(request)
			edit(network, server, &response)
			encoded, _ = response.Pack()
			_, _ = remote.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(encoded)))[:prefixSize], encoded...))
		}()
		return local, nil
	}}
}

func TestClientFindsTheAnswer(t *testing.T) {
	const firstServer = "192.0.2.53:53"
	servers := parseNameServers("search wildcard.test\n# nameserver 192.0.2.9\nnameserver 192.0.2.53\r\nnameserver\t2001:db8::53 # backup\n")
	for name, test := range map[string]struct {
		editFirst func(response *dnsmessage.Message)
		delay     time.Duration
		expected  time.Duration
	}{
		"prompt":         {editFirst: func(*dnsmessage.Message) {}},
		"slow":           {func(*dnsmessage.Message) {}, 5 * time.Second, 5 * time.Second},
		"truncated":      {editFirst: func(m *dnsmessage.Message) { m.Truncated, m.Answers = true, nil }},
		"server failure": {editFirst: func(m *dnsmessage.Message) { m.RCode, m.Answers = dnsmessage.RCodeServerFailure, nil }},
		"wrong ID":       {func(m *dnsmessage.Message) { m.ID++ }, 0, firstRetryDelay},
		"wrong question": {func(m *dnsmessage.Message) { m.Questions[0].Name = m.Answers[1].Header.Name }, 0, firstRetryDelay},
	} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(test.delay)
			startTime := time.Now()
			response, err := newMockClient(func(network, server string, response *dnsmessage.Message) {
				if time.Sleep(test.delay); network == "udp" && server == firstServer {
					test.editFirst(response)
				}
			}).query(t.Context(), servers, testQuestion)
			if err != nil || time.Since(startTime) != test.expected {
				t.Fatalf("%s: query returned %v after %v, expected an answer after %v", name, err, time.Since(startTime), test.expected)
			}
			if answer := extractAnswer(response); !slices.Equal(answer.Addresses, []netip.Addr{originAddress}) || answer.TTL != time.Minute {
				t.Errorf("%s: answer = %+v, expected %v for a minute", name, answer, originAddress)
			}
		})
	}
}

func TestQueryEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), lookupTimeout)
		defer cancel()
		_, err := newMockClient(func(_, _ string, response *dnsmessage.Message) { response.ID++ }).query(ctx, parseNameServers(""), testQuestion)
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("query returned %v, expected a timeout", err)
		}
	})
}

func FuzzParseResponse(f *testing.F) {
	request := dnswire.Msg{Question: []dnswire.Question{testQuestion}}
	questions := []dnsmessage.Question{{Name: dnsmessage.MustNewName(testQuestion.Name), Type: dnsmessage.TypeA}}
	encoded, _ := new(buildResponse(dnsmessage.Message{Questions: questions})).Pack()
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if response, _ := parseResponse(encoded, &request, false); response != nil && isFinalCode(response.Rcode) {
			if answer := extractAnswer(response); answer.TTL > maxTTL || slices.ContainsFunc(answer.Addresses, netip.Addr.Is6) {
				t.Errorf("answer to an A query = %+v", answer)
			}
		}
	})
}

// newMockCache answers "origin" after a millisecond, with a TTL of a minute, and no other name.
func newMockCache(lookupCount *atomic.Int32) *Cache {
	return NewCache(func(ctx context.Context, question Question) Answer {
		if lookupCount.Add(1); question.Name != "origin" {
			<-ctx.Done()
			return Answer{Err: ctx.Err()}
		}
		time.Sleep(time.Millisecond)
		return Answer{Addresses: []netip.Addr{originAddress}, TTL: time.Minute}
	})
}

func TestAnswerIsCachedForItsTTL(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lookupCount, addressCount atomic.Int32
		cache := newMockCache(&lookupCount)
		for range 100 {
			for user := range wire.UserID(3) {
				cache.Resolve(user, Question{Name: "origin"}, func(answer Answer) { addressCount.Add(int32(len(answer.Addresses))) })
			}
			time.Sleep(time.Second)
		}
		if lookupCount.Load() != 2 || addressCount.Load() != 300 {
			t.Errorf("%d lookups gave %d addresses, expected 2 and 300", lookupCount.Load(), addressCount.Load())
		}
	})
}

func TestUnansweredNamesDelayNoOtherUser(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nameCount = maxActiveCount + maxQueuedCount + 1
		var lookupCount, doneCount atomic.Int32
		cache, answers, startTime := newMockCache(&lookupCount), make(chan Answer, 1), time.Now()
		for index := range nameCount {
			cache.Resolve(1, Question{Name: strconv.Itoa(index)}, func(Answer) { doneCount.Add(1) })
		}
		cache.Resolve(2, Question{Name: "origin"}, func(answer Answer) { answers <- answer })
		if answer := <-answers; answer.Err != nil || time.Since(startTime) != time.Millisecond || lookupCount.Load() != maxActiveCount+1 {
			t.Errorf("answer = %+v after %v and %d lookups", answer, time.Since(startTime), lookupCount.Load())
		}
		time.Sleep(3 * lookupTimeout)
		synctest.Wait()
		if doneCount.Load() != nameCount || len(cache.queues)+len(cache.pending) > 0 {
			t.Errorf("%d of %d requests ended, and %d queues remain", doneCount.Load(), nameCount, len(cache.queues))
		}
	})
}
