package dns

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	dnswire "github.com/miekg/dns"

	"lirra.example/lirra/internal/wire"
)

// mockServer returns the response to a request, or nil for none. A nil mockServer has a closed port.
type mockServer func(request *dnswire.Msg, network string) *dnswire.Msg

func (s mockServer) serveConn(conn net.Conn, network string) {
	readMessage, prefixSize := readDatagram, 0
	if network == "tcp" {
		readMessage, prefixSize = readLengthPrefixed, 2
	}
	for encoded, err := readMessage(conn); err == nil; encoded, err = readMessage(conn) {
		var request dnswire.Msg
		_ = request.Unpack(encoded)
		if response := s(&request, network); response != nil {
			encoded, _ = response.Pack()
			_, _ = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(encoded)))[:prefixSize], encoded...))
		}
	}
}

func queryMockServers(t *testing.T, servers ...mockServer) Answer {
	ctx, cancel := context.WithTimeout(t.Context(), lookupTimeout)
	defer cancel()
	addresses := parseNameServers("nameserver 192.0.2.53\nnameserver 192.0.2.54")[:len(servers)]
	response, err := client{func(_ context.Context, network, address string) (net.Conn, error) {
		for index, server := range servers {
			if addresses[index].String() == address && server != nil {
				local, remote := net.Pipe()
				go server.serveConn(remote, network)
				return local, nil
			}
		}
		return nil, syscall.ECONNREFUSED
	}}.query(ctx, addresses, testQuestion)
	if err != nil {
		return Answer{Err: err}
	}
	return extractAnswer(response)
}

func buildReply(request *dnswire.Msg, addressCount int, authorities ...string) *dnswire.Msg {
	response := new(dnswire.Msg).SetReply(request)
	response.RecursionAvailable, response.Compress = true, true
	for index := range addressCount {
		record, _ := dnswire.NewRR(fmt.Sprintf("%s 60 A 192.0.%d.%d", testQuestion.Name, index/256, index%256))
		response.Answer = append(response.Answer, record)
	}
	for _, text := range authorities {
		record, _ := dnswire.NewRR(text)
		response.Ns = append(response.Ns, record)
	}
	return response
}

func TestClientResolvesDespiteFaultyServers(t *testing.T) {
	answerQuery := func(request *dnswire.Msg, _ string) *dnswire.Msg { return buildReply(request, 1) }
	requireNoEDNS := func(rejectQuery func(*dnswire.Msg) *dnswire.Msg) mockServer {
		return func(request *dnswire.Msg, _ string) *dnswire.Msg {
			if request.IsEdns0() != nil {
				return rejectQuery(request)
			}
			return buildReply(request, 1)
		}
	}
	var queryCount atomic.Int32
	for name, test := range map[string]struct {
		servers       []mockServer
		expectedCount int
		expectedDelay time.Duration
	}{
		"referral": {[]mockServer{func(request *dnswire.Msg, _ string) *dnswire.Msg {
			response := buildReply(request, 0, ". 60 NS root.test.")
			response.RecursionAvailable = false
			return response
		}, answerQuery}, 1, 0},
		"closed port and loss": {[]mockServer{nil, func(request *dnswire.Msg, _ string) *dnswire.Msg {
			if queryCount.Add(1) <= maxSocketCount {
				return nil
			}
			return buildReply(request, 1)
		}}, 1, retryInterval},
		"oversized without TCP": {[]mockServer{func(request *dnswire.Msg, network string) *dnswire.Msg {
			return map[string]*dnswire.Msg{"udp": buildReply(request, 90)}[network]
		}}, 90, 0},
		"beyond the buffer": {[]mockServer{func(request *dnswire.Msg, _ string) *dnswire.Msg { return buildReply(request, 400) }}, maxAddressCount, 0},
		"EDNS is rejected":  {[]mockServer{requireNoEDNS(new(dnswire.Msg).SetRcodeFormatError)}, 1, 0},
		"EDNS is dropped":   {[]mockServer{requireNoEDNS(func(*dnswire.Msg) *dnswire.Msg { return nil })}, 1, retryInterval},
		"dot in a label": {[]mockServer{func(request *dnswire.Msg, _ string) *dnswire.Msg {
			return buildReply(request, 0, `test. 60 SOA ns.test. dns\.admin.test. 1 2 3 4 5`)
		}}, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startTime := time.Now()
				answer := queryMockServers(t, test.servers...)
				if answer.Err != nil || len(answer.Addresses) != test.expectedCount || time.Since(startTime) != test.expectedDelay {
					t.Errorf("%d addresses and error %v after %v, expected %d after %v",
						len(answer.Addresses), answer.Err, time.Since(startTime), test.expectedCount, test.expectedDelay)
				}
			})
		})
	}
}

func TestRetriesUseOtherSourcePorts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), lookupTimeout)
		defer cancel()
		var socketCount atomic.Int32
		_, err := client{func(_ context.Context, network, _ string) (net.Conn, error) {
			local, remote := net.Pipe()
			isAnswered := socketCount.Add(1) == maxSocketCount
			go mockServer(func(request *dnswire.Msg, _ string) *dnswire.Msg {
				return map[bool]*dnswire.Msg{true: buildReply(request, 1)}[isAnswered]
			}).serveConn(remote, network)
			return local, nil
		}}.query(ctx, parseNameServers(""), testQuestion)
		if err != nil {
			t.Error(err)
		}
	})
}

func measureResolution(cache *Cache, user wire.UserID) time.Duration {
	answers, startTime := make(chan Answer, 1), time.Now()
	cache.Resolve(user, Question{Name: "origin"}, func(answer Answer) { answers <- answer })
	<-answers
	return time.Since(startTime)
}

func TestUnansweredNamesDoNotBlockTheirUser(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(3 * lookupTimeout)
		cache := newMockCache(new(atomic.Int32))
		for index := range 500 {
			cache.Resolve(1, Question{Name: strconv.Itoa(index)}, func(Answer) {})
		}
		if delay := measureResolution(cache, 1); delay > time.Second {
			t.Errorf("the answer took %v, expected at most 1 s", delay)
		}
	})
}

func TestRunningLookupsOfAllUsersAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const userCount, socketCount = 30, 3000
		defer time.Sleep(3 * lookupTimeout)
		var lookupCount atomic.Int32
		cache := newMockCache(&lookupCount)
		cache.LimitSockets(socketCount)
		for index := range userCount * 500 {
			cache.Resolve(wire.UserID(index%userCount), NewQuestion(strconv.Itoa(index), dnswire.TypeTXT), func(Answer) {})
		}
		time.Sleep(lookupTimeout / 2)
		if delay := measureResolution(cache, userCount); delay != time.Millisecond || lookupCount.Load() > socketCount/maxSocketCount {
			t.Errorf("another user's answer took %v beside %d lookups", delay, lookupCount.Load())
		}
	})
}

func TestLargeAnswerIsCachedWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lookupCount := 0
		cache := NewCache(func(context.Context, Question) Answer {
			lookupCount++
			return extractAnswer(buildReply(buildRequest(testQuestion), 90))
		})
		for age := range time.Duration(3) {
			cache.Resolve(1, Question{Name: "origin"}, func(answer Answer) {
				if len(answer.Addresses) != 90 || answer.Age != age*time.Second || lookupCount != 1 {
					t.Errorf("%d addresses of age %v after %d lookups", len(answer.Addresses), answer.Age, lookupCount)
				}
			})
			time.Sleep(time.Second)
		}
	})
}

func FuzzNormalizeName(f *testing.F) {
	for _, name := range []string{"", ".", `DB.intern\097l.`, `a\.b\\.test`, "a..b", `a\`, "é x.test", strings.Repeat("a.", 130)} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		if normalized, isValid := NormalizeName(name); isValid {
			if repeated, isValid := NormalizeName(normalized); !isValid || repeated != normalized {
				t.Errorf("%q gave %q, and then %q", name, normalized, repeated)
			}
		}
	})
}
