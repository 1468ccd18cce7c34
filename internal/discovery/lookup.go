package discovery

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"lirra.example/lirra/internal/placement"
	"lirra.example/lirra/internal/wire"
)

// MaxAvoidedCount bounds AssignmentRequest.Avoided.
const MaxAvoidedCount = 8

// The flags of an AssignmentRequest.
const landmarksFlag, arrivalFlag = 1, 2

// delaySize is the length of an encoded delay, which is shorter than any section.
const delaySize = 2

// AssignmentRequest is the part of a lookup from which a directory selects the user's cells.
type AssignmentRequest struct {
	Preference placement.Preference
	// ProtocolVersion is that of the sender's sessions.
	ProtocolVersion uint8
	// Avoided lists the gateways that failed or are overloaded, oldest first. It only reorders the user's cells.
	Avoided []wire.GatewayID
	// NeedsLandmarks asks for LookupResponse.Landmarks.
	NeedsLandmarks bool
	// IsArriving asks for LookupResponse.StartDelay. A sender sets it until it has a cell to connect to for the first time.
	IsArriving bool
}

func (r AssignmentRequest) append(buffer []byte) []byte {
	buffer = append(r.Preference.Append(buffer), r.ProtocolVersion, selectFlag(r.NeedsLandmarks, landmarksFlag)|selectFlag(r.IsArriving, arrivalFlag), byte(len(r.Avoided)))
	for _, gateway := range r.Avoided {
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(gateway))
	}
	return buffer
}

func readAssignmentRequest(reader *wire.Reader) AssignmentRequest {
	request := AssignmentRequest{Preference: placement.ReadPreference(reader), ProtocolVersion: uint8(reader.ReadUint(1))}
	flags, avoidedCount := reader.ReadUint(1), reader.ReadUint(1)
	request.NeedsLandmarks, request.IsArriving = flags&landmarksFlag != 0, flags&arrivalFlag != 0
	if flags > landmarksFlag|arrivalFlag || avoidedCount > MaxAvoidedCount {
		reader.Fail()
	}
	for range min(avoidedCount, MaxAvoidedCount) {
		request.Avoided = append(request.Avoided, wire.GatewayID(reader.ReadUint(4)))
	}
	return request
}

// Batch holds candidates of one cell.
type Batch struct {
	Gateway    wire.GatewayID
	Candidates []Candidate
}

// AppendBatch encodes one section of a lookup's response, whose candidates appendCandidates encodes.
// The first section is the primary, the next two the standbys, and any others are landmarks.
func AppendBatch(buffer []byte, gateway wire.GatewayID, appendCandidates func(buffer []byte) []byte) []byte {
	buffer = append(binary.BigEndian.AppendUint32(buffer, uint32(gateway)), 0, 0)
	start := len(buffer)
	if gateway != 0 {
		buffer = appendCandidates(buffer)
	}
	binary.BigEndian.PutUint16(buffer[start-2:], uint16(len(buffer)-start))
	return buffer
}

// AppendDelay encodes a delay of up to placement.MaxArrivalDelay in milliseconds, or nothing for zero.
func AppendDelay(buffer []byte, delay time.Duration) []byte {
	if delay <= 0 {
		return buffer
	}
	return binary.BigEndian.AppendUint16(buffer, uint16((min(delay, placement.MaxArrivalDelay)+time.Millisecond-1)/time.Millisecond))
}

func readDelay(reader *wire.Reader) time.Duration {
	return min(time.Duration(reader.ReadUint(delaySize))*time.Millisecond, placement.MaxArrivalDelay)
}

// ParseLookupResponse decodes the sections of AppendBatch, and the start delay that may follow them.
func ParseLookupResponse(data []byte) (LookupResponse, error) {
	const landmarkIndex = 3
	var batches []Batch
	reader := wire.NewReader(data)
	for len(batches) < 2 || reader.Len() > 0 && reader.Len() != delaySize && len(batches) < landmarkIndex+placement.MaxRegionCount {
		gateway := wire.GatewayID(reader.ReadUint(4))
		candidates, err := ParseCandidates(reader.ReadBytes(int(reader.ReadUint(2))))
		if err = cmp.Or(reader.Err(), err); err != nil {
			return LookupResponse{}, fmt.Errorf("decode section %d of the lookup response: %w", len(batches), err)
		}
		batches = append(batches, Batch{gateway, candidates})
	}
	if len(batches) < landmarkIndex {
		batches = append(batches, Batch{})
	}
	response := LookupResponse{
		Gateway: batches[0].Gateway, Candidates: batches[0].Candidates, Standby: batches[1], SecondStandby: batches[2], Landmarks: batches[landmarkIndex:],
	}
	if reader.Len() == delaySize {
		response.StartDelay = readDelay(&reader)
	}
	return response, nil
}

// AppendPublicSample appends up to count candidates, drawn by weight, that a sender can attach without an introduction.
func (t *EncodedTable) AppendPublicSample(buffer []byte, user wire.UserID, request LookupRequest, count int, random *rand.Rand) []byte {
	members := t.indexes.appendView(make([]viewMember, 0, typicalViewSize), user)
	for _, index := range t.indexes.drawIndexes(make([]int32, 0, SampleSize), count, request, subsetPublic, members, random) {
		buffer = append(buffer, t.data[t.bounds[index].start:t.bounds[index].end]...)
	}
	return buffer
}

// AppendLandmarks appends the count candidates of a public sample that are nearest to their gateway.
func (t *EncodedTable) AppendLandmarks(buffer []byte, user wire.UserID, request LookupRequest, count int, random *rand.Rand) []byte {
	candidates, _ := ParseCandidates(t.AppendPublicSample(nil, user, request, SampleSize, random)) // ParseEncodedTable has validated them.
	slices.SortStableFunc(candidates, func(a, b Candidate) int { return cmp.Compare(a.RTT, b.RTT) })
	for index := range candidates[:min(len(candidates), count)] {
		buffer = candidates[index].Append(buffer)
	}
	return buffer
}
